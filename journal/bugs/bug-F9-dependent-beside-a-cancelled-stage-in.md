# F9: A dependent started beside a cancelled stage-in

**Found by** a model that tested the real programs.

**How it showed.** It began while the command was in its grace.

**Cause.** A job with no run was archived at once, and the parent waited only for attempts that had had go.

**Fix.** A job *lingers* while a stage-in or an epilog of it may be running. It shows its final state, but stays live for its dependents and its array's throttle. A child reports that of a workflow's attempt, and the parent lets it forget the attempt only afterwards.

**Test.** `TestADependentWaitsForACancelledStageIn`.
