# F138: a singleton could not exclude a node

**Found by.** A model tester, at 1eb30806.

**How it showed.** `sbatch -d singleton -x a1` was refused, for reasons of which none applied.

**Cause.** A singleton goes to the parent, whose holds count nodes and do not name them.

**Fix.** Its part is padded by the idle nodes that it excludes, as an ordinary job is, and its hold is trimmed when it is armed. A node that replaces a silent one before the start is not an excluded one either.

**Not chosen.** Sending such a job to its cluster would let two singletons miss each other. A fixed padding waits for ever when the excluded node is drained, which is the usual reason to exclude one.

**Cost.** If an excluded node comes free between the hold and its arming, that start may be missed, and another is made.

**Test.** `TestASingletonKeepsOffTheNodesThatItExcludes`. The explorer now gives singletons exclusions too.
