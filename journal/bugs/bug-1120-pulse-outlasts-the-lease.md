# A bridge that was cut off, and then died, kept its holds for up to 45 s

**Found by** the explorer, in virtual time: `--slurm` seeds 7002408 and 7006593. The first was put down to the judge, and the second was not explained.

**How it showed.** A bridge lost the parent, and 12 s later was killed, or lost Slurm too. Its reservations were still there 30 s after the cut, though the controller and the reaper were up.

**Cause.** The bridge would have given them up at the end of their lease, 25 s after the cut. Meanwhile it went on putting the reaper off by 18 s from each pulse.

**Fix.** While the lease runs, a pulse ends no later than it does. When the parent is back, or the lease is over, the next pulse goes at once.

**Tests.** `TestThePulseOfABridgeThatIsCutOffEndsWithTheLease`, and both seeds in `TestSeedsWithSlurmThatOnceFailed`.

**Cost.** If the parent returns in the lease's last moment, the bridge has only the reaper's two looks, about 2 s, in which to pulse. One that is slower has its reservations removed, as they would have been had the parent come a moment later.
