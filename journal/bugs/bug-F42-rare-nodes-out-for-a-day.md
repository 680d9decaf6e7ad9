# F42: One job took a kind of two nodes out for a day

**Found by** a model that tested the real programs.

**How it showed.** Its prolog failed on both, three times each, and it was never held.

**Cause.** Blame needed three nodes.

**Fix.** Where fewer suit the job, it needs both of two, or a second failure of the only one.

**Test.** `TestAJobWhosePrologFailsOnTheFewNodesThatSuitItIsHeld`.
