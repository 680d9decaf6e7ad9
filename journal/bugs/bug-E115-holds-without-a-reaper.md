# E115: without a reaper, abandoned holds outlast 30 s

**Found by** a review of the journal and the manual, by a model. It is narrowed.

**Cause.** A bridge that could start no reaper only warned, and forgot even that for 45 s after each new try.

**Fix.** It promises no new start until one runs. Where only owners may have jobs, one who is at a limit has their probes give way to the job that calls for a reaper.

**Cost.** A cluster whose controller lacks `tutti` stops taking workflows, and says why.

**Still open.** Holds that were promised before the lack was known stay. Giving them up would lose promised starts whenever Slurm's queue is full, which was F150. Nothing tells a bridge whether it is about to die, and the two cases need opposite acts.

**Tests.** `TestNothingIsHeldThatNoReaperWouldRemove`, and `TestBridgePromisesNothingMoreWhileItHasNoReaper` on real Slurm. `TestAHoldGoesOnceNoReaperWouldRemoveIt` is expected to fail.
