# 5012: a workflow that fell back took its owner past a cap

**Found by.** The explorer, with caps, chains and exclusions together.

**How it showed.** Seed 148900262679944223: a user with a cap of 3 ran on 5 nodes. A workflow had moved earlier, and missed that start in a power cut.

**Cause.** Its first start was kept in the plan, but not under the cap, where another job took its room.

**Fix.** A fallback counts against the cap from when its attempt fails.

**Test.** That seed is played by the explorer's tests.
