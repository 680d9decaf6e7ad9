# F151: a crash of the controller during a move lost both starts

**Found by** a tester, which is a model. The hold was given up, since its node "has been taken".

**Cause.** The crash brought back the reservation of a cancelled workflow, and the bridge took that for somebody else's.

**Fix.** None of the bridge's own reservations takes a node from a hold. No two holds want one node, so the next visit removes it.

**Tests.** `TestAReservationThatACrashBringsBackCostsNoStart`.
