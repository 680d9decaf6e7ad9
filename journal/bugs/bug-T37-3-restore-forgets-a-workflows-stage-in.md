# T37-3: a workflow staged in again beside the stage-in that a cluster's restore had forgotten

**Found by.** A model tester, on the unchanged programs.

**How it showed.** The workflow staged in on another node and completed, and the old stage-in wrote over its result. It took a slow agent, or a stage-in that used its grace.

**Cause.** A restore keeps no row of a workflow, so the cluster did not say that the lost attempt lingers. Its fence held back only workflows that had run.

**Fix.** The fence now stands until no forgotten stage-in is known ([T37-4](bug-T37-4-restore-ignores-a-reported-stage-in.md)). While it stands, a later attempt with a stage-in there waits, but only until the old one is past its own fence, which nobody renews. The parent sees to that, so that the workflow takes no other cluster, and holds back the dependents of one that is cancelled meanwhile. The cluster does too, since a booking asks for its time without a wait.

**Not chosen.** Treating such a workflow as one that had run is one line, but with a machine away it would wait 12 minutes for what is over in 35 s. Stopping all of the cluster's stage-ins would delay first attempts, and miss alternatives.

**Cost.** With a machine away, such a workflow waits up to 42 s, even if it had only been promised. A booking can miss its time by that.

**Test.** `TestAWorkflowWaitsForTheStageInThatARestoreHasForgottenAndNoLonger`. Its booking fails without the cluster's part, and its choice without the parent's. The wait of a cancelled workflow's dependents has no test of its own.
