# An agent's folder that is copied whole runs a job twice

**Found by** a tester, which is a model, on real processes, in reading the fix to bug 140. The last release does the same. It is open.

**Cause.** The copy adopts the script's record, finds no watchdog, and reports the share as lost. The scheduler asks whether a share was given to another machine only if the agent lacks it.

**No fix was tried.** An end that an agent has only concluded would have to be told from one that a watchdog recorded, and be given a fence if it comes from another machine.

**Test.** `TestKnownACopyOfAnAgentsRecordsEndsARunWithNoFence` is expected to fail. Its agent reports a loss from another machine, and copies no folder.
