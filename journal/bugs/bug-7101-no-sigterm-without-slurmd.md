# 7101: tasks had no SIGTERM on a node whose slurmd was dead at a scancel

**Found by** a tester, which is a model (T38-1). On the first node it came from the fix of 6403.

**How it showed.** That node's tasks were killed unwarned at the end of the grace.

**Cause.** Once Slurm had ended the job, the pilot left all tasks to Slurm, which signals them through `slurmd`.

**Fix.** After 5 s of the grace, or half of a shorter one than 10 s, the pilot sends `overdue`. A guard that has had no SIGTERM of its own then signals its tasks.

**Cost.** Those tasks have that much less of the grace. A `slurmd` that returns after that gives them a second SIGTERM, which nothing can keep from them.

| Option, not built | Why not |
| --- | --- |
| Signal them with the script | A `slurmd` that only stalled for 3 s would give a second SIGTERM, which is what 6403 mended |
| Have the pilot pick the nodes | It forgets `told` at a `stay`, and a guard's word may be on its way |

**Test.** `TestBridgeSignalsTheTasksOfANodeWhoseSlurmdIsDeadAtAScancel`, on real Slurm, for the first node and the second.
