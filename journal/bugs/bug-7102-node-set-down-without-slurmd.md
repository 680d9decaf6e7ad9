# 7102: a task ran on beside the next attempt, on a node that was set down after its slurmd had died

**Found by** a tester, which is a model (T38-4). It is narrowed, and not closed.

**How it showed.** The workflow ran again after 16 s, and the first attempt's task wrote for 2 minutes.

**Cause.** Slurm ends the job, and the guards' `srun` with it, but can signal nothing on that node. The pilot was gone within 1.5 s, before the node could be missed, so it asked for no fence.
The guard had neither a SIGTERM nor a sweep, and waited for the node timeout.

**Fix.** A guard that has not heard its pilot for 7 s asks Slurm. If the job has ended for a node's failure, and the guard has had no SIGTERM, it empties its node.
In the tester's script the last write is now at 6 to 7 s, and the next attempt begins at 15 to 16 s.

**Cost.** Each guard runs one `squeue` when its pilot falls silent. Those tasks get no SIGTERM, as before.

**What is left.** There is still no fence. An attempt that begins within 10 s, as on another cluster, can overlap. If the controller answers none of [its questions](bug-T42-3-guard-asks-only-once.md), the task lives for the node timeout.

| Option, not built | Why not |
| --- | --- |
| Fence every node that was not swept, for the node timeout | Slurm often ends the guards of sound nodes unswept too, so setting any node down would cost 2 minutes |
| Fence them for 10 s | It would close the first gap, but changes what every unswept loss shows and when it is requeued, and needs more testing than it could have |

**Tests.** `TestBridgeEmptiesANodeThatIsSetDownOnceItsSlurmdHasDied`, on real Slurm. `TestALostPieceHasAFenceForANodeThatWasNeitherSweptNorYetMissed` is expected to fail.

What was left has since been [mended](../fences-on-slurm.md).
