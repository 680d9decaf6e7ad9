# F30: `restart-piece` was refused for the tasks of an ensemble

**Found by** a model tester.

**How it showed.** It said "the piece has no script".

**Cause.** A task's spec has no scripts of its own, and the parent checked that bare spec.

**Fix.** It checks the spec with its array's scripts, as a cluster does.

**Test.** `TestARestartedTaskOfAnEnsembleIsToldItsFirstTimes`.
