# Bug E9: a group whose folders had all gone back ran jobs again

**Found by** a reviewer, which is a model, among the project's admitted limits.

**How it showed.** A job that had completed since, and one that had been cancelled, both ran.

**Cause.** A neighbour's word of the loss only raised a warning.

**Fix.** Narrowed. That word, or an agent's of a start that the rows lack, has all jobs held and fenced as after a restore. A cluster's new leader starts none of its old scripts for up to 1.5 s, until the parent has been heard.

**Still open.** A loss with no later submission and no later start still running is not noticed, nor is any in time while the parent is out of reach. A count of writes in place of the last id would close the first, and was not built.

**Test.** `TestAClusterWhoseFoldersHaveGoneBackHoldsItsJobs`. `TestKnownALossWithNoLaterSubmissionIsNotNoticed` is expected to fail.
