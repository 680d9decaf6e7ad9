# T19-10: a reservation that was refused let a lower job pass

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** The first in line started 17 hours late.

**Cause.** Its slot was in the plan for a few milliseconds. That pushed a wide job back, so the lower seemed to fit.

**Fix.** Until it is granted, its room is undecided: it vetoes starts, and moves no reserved one.

**Test.** `TestAReservationThatIsRefusedLetsNoLowerJobPass`.
