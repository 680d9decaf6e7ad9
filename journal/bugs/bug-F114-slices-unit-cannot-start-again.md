# F114: the unit for slices could not start under a running job

**Found by.** A model tester, at 1eb30806.

**How it showed.** After the manual's upgrade, every later script in that machine's slices failed with `cannot confine`.

**Cause.** systemd runs `ExecStart` in the unit's own group, which takes no process while it limits a script's group below it. The failed unit's group went with its last script.

**Fix.** The unit has no `ExecStart`. Its `ExecStartPost` runs in a group below, and leaves the idle process. The agent's unit upholds it, so a stop of this unit alone is undone.

**Test.** `TestTheSlicesUnitStartsNothingInItsOwnGroup` reads the unit. `fill_slices` in `packaging/live-slices` stops and starts it under eight jobs.
