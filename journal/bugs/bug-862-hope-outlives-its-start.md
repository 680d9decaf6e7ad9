# A short drain idled another cluster for a start that the workflow could not have

**Found by** a tester, which is a model, on real processes, in reading [a fix](bug-126-promised-late-for-a-short-drain.md). No release has it.

**How it showed.** A workflow was promised during a drain, and kept room for an earlier start. A higher job then took one of the nodes that this needed. The other cluster stayed idle for 12 minutes.

**Cause.** The earlier start was worked out once, and never withdrawn.

**Fix.** A cluster that finds no room within a horizon of that start, nor [before the absence runs out](bug-901-short-higher-job-ends-a-hope.md), even with its absent nodes, tells the parent, which ends it on all of them.

**Test.** `TestAPromisedWorkflowKeepsNothingForAStartThatItCanNoLongerHave`.

**Cost.** None now: the earlier start [comes back](bug-901-short-higher-job-ends-a-hope.md) if the higher job goes.
