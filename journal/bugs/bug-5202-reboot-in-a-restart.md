# 5202: a machine that rebooted during `restart-piece` had no prolog

**Found by** a model tester, as a lead.

**How it showed.** In a unit test, two slices began no program at all. It was not shown on real processes.

**Cause.** The agent ran the epilog first, and that waited for the job to leave the machine. It also forgot the reboot if the new share had yet to run.

**Fix.** A node keeps a mark that its preparation is undone. It then has the prolog again, and its epilog waits for the job's end.

**Test.** `TestAMachineThatReturnsToItsJobHasAPrologAndNoEpilog`.
