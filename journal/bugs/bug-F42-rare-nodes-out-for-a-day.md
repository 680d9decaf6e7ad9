# F42: One job took a kind of two nodes out for a day

**Found by** a model that tested the real programs.

**How it showed.** Its prolog failed on both, three times each, and it was never held.

**Cause.** Blame needed three nodes.

**Fix.** Where fewer suit the job, it needs both of two, or a second failure of the only one.

**What failed.** The first rule counted the node's own record, so one failure held a job after an unrelated one that day. The two must now be for one user, with no pass between. A model found that, and `TestTwoFailuresOfALoneNodeWithAPassBetweenHoldNoJob` shows it.

**Test.** `TestAJobWhosePrologFailsOnTheFewNodesThatSuitItIsHeld`.
