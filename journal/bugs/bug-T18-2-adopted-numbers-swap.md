# T18-2: an adopted job's nodes swapped numbers

**Found by.** A model tester who read that fix.

**How it showed.** One node had been replaced, repaired, and then taken to replace another. After a restore, two nodes ran on each other's data.

**Cause.** Recruits took their numbers in the order of their nodes.

**Fix.** They take them in the order of their starts.

**Test.** Only the tester's script. There is no Go test yet.
