# F12: a workflow with a stage-in missed its deadline

**Found by** a model tester.

**How it showed.** On an idle site it was accepted, never started, and failed.

**Cause.** Its first promise allows for all of `prepare_limit`, and none is made that is too late for the deadline.

**Fix.** It is refused at once, as is one whose reservation would be over, and told what to shorten. To promise it in the hope of an early end would hold other clusters' nodes for a start that may have to be taken back.

**What stays.** Prologs are not counted, since the parent does not know them at a submission.

**Test.** `TestAWorkflowWithNoTimeForItsStageInIsRefused`.
