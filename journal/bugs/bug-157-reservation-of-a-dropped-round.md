# A promise rested on the reservation of a dropped round

**Found by** a tester, which was a model, on real Slurm. With a controller that took 0.3 s to answer, a workflow was promised one time while Slurm's only reservation for it began an hour later. The start was lost.

**Cause.** A hold that is dropped before its commit leaves no row, so the next round of the same attempt counts its reservations from 1 again. If both came during one visit to Slurm, the old reservation was
still there, and the bridge knew reservations only by their names.

**Fix.** Until its pilots are called for, a hold's reservation counts only if its nodes and its end are the row's. Any other is removed and made again. Keeping the count would have fixed this route alone. Comparing
also covers a crash of the controller that brings an old one back, and an admin's edit.

**Test.** `TestReservationOfADroppedRoundIsNotTakenForTheNext`.
