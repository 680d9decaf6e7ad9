# 73: a full disk under an agent hid ends and killed workflows

**Found by** a model that tested the nodes.

**How it showed.** A job whose script had exited stayed `running` for as long as the disk was full. A healthy workflow was killed,
because its longer leases were never acknowledged. Signals and a job's first step waited too.

**Cause.** Every word between a watchdog and its agent was a new file in the agent's folder.

**Fix.** The watchdog keeps its latest report in a file in memory, which the agent opens through `/proc`. The agent adds to a second one the
signals and the roster that it cannot save. An end waits 1 s for its record, and is then passed on without it. The watchdog keeps
trying to save until the agent removes the folder, so a restarted agent still finds the end.

Room set aside in the folder was the other choice. It fails on file systems that copy on write, and on a disk that stalls or turns read-only.

The node takes no new job meanwhile: the first launch that fails marks it as unable to launch, which `tutti clusters` shows.

**Tests.** `TestAFullDiskHoldsUpNoWordBetweenAgentAndWatchdog`, `TestAFullDiskHoldsUpNoRoster`.

**Cost.** Two descriptors for each watchdog, and two fields in its report. A watchdog from before the upgrade still needs its disk.
