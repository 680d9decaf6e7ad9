# 1027: an admin's plain reservation takes the nodes of a hold that has moved

**Found by** a tester, which is a model, on real Slurm. The last release has it too. It is still open.

**Cause.** A moved hold's reservation is made with `OVERLAP`, to pass the old one. The flag stays, and Slurm leaves such reservations out of its check. The bridge sees the clash at its next scan, and moves or gives up the hold.

**Not tried.** A plain twin could be made once the old reservation has gone. It would have to be followed through every move, crash and narrowing, and we had no time to test that.

**Test.** `TestKnownAMovedHoldsReservationMayBeOverlapped`, which is expected to fail.

**Settled.** See [what a bridge can keep of limits and order](../limits-and-order-on-slurm.md).
