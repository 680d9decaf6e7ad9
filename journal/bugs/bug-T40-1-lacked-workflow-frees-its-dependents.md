# T40-1 and T40-3: after the parent's restore, a lacked workflow's dependents started beside its stage-in or epilog

**Found by.** A model tester, on the unchanged programs.

**How it showed.** The workflow was submitted after the backup, so the restored parent failed it. Its `afterany` dependent started a second later. In T40-1 the stage-in's trap then removed the dependent's result. In T40-3 the epilog had yet to copy out the data.

**Cause.** Such a workflow was dying only where an attempt that had had go was still running. [T37-8's mark](bug-T37-8-restored-parent-forgets-a-stage-in.md) needs a live workflow.

**Fix.** It is dying wherever its attempt has not ended, or lingers. The search releases that attempt, and the cluster's report of its end clears the wait, as for a cancel.

**Tests.** `TestADependentWaitsForTheStageInOfAWorkflowThatTheRestoredParentLacks` and `TestADependentWaitsForTheEpilogOfAWorkflowThatTheRestoredParentLacks`.
