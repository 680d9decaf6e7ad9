# 6500: a new leader of a bridge promised starts though no reaper ran

**Found by** CI on a host that stalled, where `TestBridgePromisesNothingMoreWhileItHasNoReaper` failed. Its output was lost. A developer, which is a model, made it fail
again by stopping half of the test's processes for 1 to 3 s at a time, which unseated the bridge's leader.

**Cause.** A reaper has 45 s to sign the pulse, and each replica counted those from when it first kept the pulse itself. So every change of leader opened 45 s in which
holds were promised that nothing would remove. A new leader could also be asked for a hold before its first renewal of the pulse had told it anything.

**Fix.** The scan, which lists the pulse anyway, says whether it is unsigned 45 s after Slurm took it. A leader goes by that from its first scan. The second `squeue` for the signature is gone.

**Cost.** Where root may have no job the pulse is made of triggers, which have no date. A leader that takes over before the reaper has signed those warns, and promises nothing, until it has.

**Wrong guess.** That the test's sleep of 55 s was too short. It has about 10 s to spare.

**Tests.** `TestANewLeaderKnowsThatNoReaperHasComeForAnOldPulse` and `TestANewLeaderHoldsNothingThatNoReaperWouldRemove`. The test on real Slurm now changes the leader too, and fails without the fix.
