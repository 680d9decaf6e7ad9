# A job for next month put its whole account behind others

**Found by** a tester, which is a model, on real processes.

**How it showed.** One user queued a long job with a begin time 30 days away. Her account had used nothing, but her account-mates now ranked behind another account that had. The last release does the same.

**Cause.** Accounts take turns: each queued job counts against its account for the jobs after it. That was so even for a job that could not start for a month.

**Fix.** Until its begin time is within three horizons, a job or workflow counts only against its own user, as the manual says that it does.

**Test.** `TestAFarBeginTimeDoesNotCountAgainstAnAccount`.

**Cost.** None that we measured.

**A second of the kind.** A job that needed more nodes than were left counted too, for as long as they were gone. It is now spared in the same way, from when they are no longer expected back until they are back
(`TestAJobWhoseNodesAreGoneDoesNotCountAgainstAnAccount`, `TestANewLeaderDefersAJobWhoseNodesAreGone`). That costs a look at each shape in the queue when those counts change.

**What stays.** A job that waits for busy nodes counts against its account, however long it waits. Without that, an account with many users would start all their jobs before another account's first.
A spared job still counts as one node-second, since the walk's narrowing needs an account's standing to rise with each entry. And a cluster does not know that a workflow's nodes are gone on another.
`TestKnownAFarBeginTimeBreaksATieBetweenAccounts` and `TestKnownAWorkflowWhoseNodesAreGoneElsewhereCountsAgainstItsAccount` are expected to fail.

**Settled.** The token and the workflow no longer count. See [What a rank counts](../rank-and-usage-to-come.md).
