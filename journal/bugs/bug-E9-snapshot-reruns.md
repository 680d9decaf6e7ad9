# Bug E9: a group whose folders had all gone back ran jobs again

**Found by** a reviewer, which is a model, among the project's admitted limits.

**How it showed.** A job that had completed since, and one that had been cancelled, both ran.

**Cause.** A neighbour's word of the loss only raised a warning.

**Fix.** Narrowed. That word, or an agent's of a start that the rows lack, has all jobs held and fenced as after a restore. A cluster's new leader starts none of its old scripts for up to 1.5 s, until the parent has been heard.

A loss with no later submission was still missed. So neighbours also remember a scheduler's *progress*, which grows with every cancel, hold or end, and is told at once, at most every 2 s. It is kept in the range of job numbers, so a restore's jump passes it with no rule of its own. The log's index would not do, since a restore begins that afresh.

A reader proposed waiting for a parent that is out of reach, but a cluster must work without it. Agents are better witnesses, since no pass runs until they have had time to report.
Three in each cluster now keep its progress and the parent's in a file, and tell them as they connect.

**Still open.** No copy is left of the later jobs. If those agents have gone back too or are away, all that is in reach is a site which was switched off at that moment. A loss of under 2 s may be missed.

**Why it does not wait for its witnesses.** A cluster that restarts soundly while the parent and those three agents are away has the same disks, and hears the same, as one that has gone back. To wait would stop the sound one, which must work without the parent or any given node.
That argument does not cover a loss of under 2 s. To tell a witness before each answer is left to try.

**Test.** `TestAClusterWhoseFoldersHaveGoneBackHoldsItsJobs`, `TestALossWithNoLaterSubmissionIsNoticed` and `TestAgentsNoticeThatAClusterAndTheParentHaveGoneBack`. `TestKnownNobodyNoticesIfTheAgentsForgetToo` is expected to fail.

[Epochs](../epochs.md#what-no-rule-can-mend) says what is left of it.
