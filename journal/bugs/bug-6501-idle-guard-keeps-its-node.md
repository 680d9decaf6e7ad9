# 6501: a guard sat out a grace on an empty node, and a short stall then cost 10 s

**Found by** CI on a host that stalled. `TestBridgeNeedNotBeUpToFreeTheNodesOfAPieceWhoseFirstIsLost` took 39.2 s, where 30 s are promised. A developer, which is a model, traced it in `slurmd`'s log.

**Cause.** Idle, the release takes 27.1 to 27.6 s, and did before. A guard cancels the job after 7 s. `slurmd` then looks for the end of the step each second for 10.7 s, and after that only each 10 s.
The guard waited 5.2 s for a grace, though it had no task and no pilot that could have it stay. The step's daemon then tried the dead `srun` for 14.4 s.
So the step ended 1.1 s before the look at 20.7 s, and one that missed it waited for the next.

**Fix.** A guard that has had SIGTERM, and has not heard its pilot for 7 s, leaves as soon as its node has no task. The step ends about 6 s before that look.

With every process stopped once for 2 s, the release took:

| Stopped, after the loss | Before | After |
| --- | --- | --- |
| 4 s | 28.8 s | 29.7 s |
| 10 s | 29.3 s | 29.4 s |
| 18.5 s | 37.0 s | 28.1 s |
| 20.5 s | 36.8 s | 27.8 s |
| 22.5 s | 36.5 s | 27.7 s |

**What remains.** Stalls in the first 18 s put off the guard's count and `slurmd`'s by their own length, so about 2.5 s of them in all still pass the limit. With a stall of 1 to 3 s each 9 s, six runs took 29 to 35 s.
The 7 s are what it takes to see that a pulse stands still, and the 20.7 s are Slurm's.

**Wrong guesses.** That the 5 s would come off the release itself. And that the 10 s came from a guard's counting afresh after a stall of over 2.5 s. It does that, so as not to end a job that was only suspended, but the run that took 38.6 s had no such stall then.

**Test.** `TestAGuardThatHasLostItsPilotKeepsTheGraceOnlyForTasks`.

The 7 s have since been [cut to 6](../fences-on-slurm.md).
