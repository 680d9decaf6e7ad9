# T37-4: a restored job ran beside its own stage-in from after the backup

**Found by.** A model tester, on the unchanged programs.

**How it showed.** The job was released just after the restore, and completed on another node. The old stage-in was in its grace, and its trap then removed the result.

**Cause.** An inventory could only clear stage-ins. One that no row named was stopped, but the restore's fence was lifted at once.

**Fix.** The fleet notes such nodes, and the fence stands until each has stopped or is past its own fence, as for [a script's grace](bug-T30-6-restore-cuts-a-grace-short.md). Restored runs' replacements wait likewise. An agent does not say whose stage-in it is, and a few seconds of waiting did not seem worth a new field.

**Cost.** The backup's other scripts wait for that grace too.

**Test.** `TestARestoredJobWaitsForAStageInThatOnlyAnInventoryTellsOf`. The replacements' wait has no test of its own.
