# A job passes the younger workflow of a circle

**Found by** a tester, which is a model, on real processes.

**How it showed.** Two workflows ranked in opposite orders on two clusters. A job that ranked between them on one took the nodes of the first, which waited a day. The last release does the same.

**Cause.** The younger is reserved at the older's rank, and so behind all that is between them.

**Open.** One fix was tried. `lineUp` parks nothing: a pass, survey or trial that comes to the younger reserves its leaders first, and then the younger at its own rank. At its own rank a leader only takes its turn, with that reservation lifted. A survey must go on to the leader's rank, or its `Place` is wrong. The older then passes what ranks between the two. With both this and the attempt at bug 1011, the tester's script and this bug's scenario passed, as did the tests of planner, parent, child and the lab, and 200 explorer seeds each with and without `--slurm`. The whole of `scenarios` was cut off at 170 s on a crowded machine, and there was no time for another run, so the change was left out. An earlier run that played the new scenarios on for days timed out after 10 minutes. That was put down to their length, but a hang was not ruled out.

**Test.** `TestKnownAJobPassesTheYoungerWorkflowOfACircle` is expected to fail.
