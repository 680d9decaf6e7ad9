# Bug T11-11: a restore killed the tasks on a node that had replaced another

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** The job was running at the backup, and got the node later. Its step failed at the restore.

**Cause.** The recruit's share was a stray of a job that had a run, and those are killed.

**Fix.** While the restore's fence stands, such a share joins its run. The loss may be heard of before or after it, so it takes the run's next vacancy. No other node is recruited until the agents have had their time to report.

**Test.** `TestARestoredClusterKeepsANodeThatHasReplacedAnotherSince`.
