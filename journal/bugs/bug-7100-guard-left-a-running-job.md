# 7100: a guard left the empty node of a job that ran on

**Found by** a tester, which is a model (T38-2). It came from the fix of 6501.

**How it showed.** A job had `scancel --signal=TERM` while its pilot was paused for 12 s. The guards of its empty nodes left, and the workflow was `unknown` for 2 minutes and then ran again.

**Cause.** A guard took a SIGTERM and 7 s of silence for the end of the job. Another node's guard stayed for its task, so their step did not end, and none was replaced.

**Fix.** Such a guard asks Slurm, once for each silence and each SIGTERM, and leaves early only if the job has ended.

**Cost.** It leaves a quarter of a second later, of the 6 s that 6501 gained.

**What is left.** By reading, a pause that outlasts the whole grace still makes the guards leave, as it always did. They cannot then tell the signal from their machine's shutdown.

**Tests.** `TestAGuardOfAnEmptyNodeAwaitsAPausedPilotWhileItsJobRuns`. In 6501's test, the stand-in for `squeue` now says that the job has ended.

What was left has since been [mended](../fences-on-slurm.md).
