# 6400: a late guard signalled a step that was begun in the grace

**Found by** CI, where `TestBridgeSignalsTheTasksOfAStepThatWasBeingLaunchedAtTheCancel` failed now and then. On busy cores it failed 3 times in 18.

**How it showed.** A script's trap ran `srun` to save its work, and that step was killed at once.

**Cause.** The watchdog signals the script, and a little later each guard signalled every step that it could find. On a busy node the trap's step was running by then.

**Fix.** The order carries the time of the stop, counted from the guards' mark so that it is never late on their clocks. A guard signals only the steps that had a process by then.
The pilot names the other earlier steps, as it did before. The watchdog spares only an `srun` that is older than the stop, so that none falls between the two.

**Cost.** A step whose tasks began within one round trip to the guards before the stop gets its SIGTERM only if the controller answers, and if its `srun` is on the first node.

| Option, not built | Why not |
| --- | --- |
| Signal only the steps that the controller names | Every grace would depend on the controller |
| Send the age of the stop | The order itself may be what is late |

**Test.** `TestBridgeSparesAStepOfTheGraceThoughItsGuardIsLate`, on real Slurm, pauses the guards and always failed. The watchdog's part has no test of its own.
