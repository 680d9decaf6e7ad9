# E65: an outage that ended in a booking's lead failed it

**Found** by the explorer, as [bug 4950](bug-4950-a-booking-behind-its-own-prolog.md). An urgent workflow moved onto one of its four nodes.

**Cause.** The booking was short for a moment, and kept only what was free. The urgent hold kept that node as a spare, and a hold may move onto its own spares.

**Fix.** Spares give way to an accepted booking even while it is short. No hold names its nodes early there.

**Wrong guesses.** We first blamed the early naming, and then the choice of kinds. Neither change alone helped, and [the second did harm](bug-T13-1-short-booking-walls-off-the-cluster.md).

**Test:** `TestSparesGiveWayToAnAcceptedBookingThatIsShort`, which covers the spares and not the naming. `TestABookingKeepsItsNodesWhileItsDroppedHoldsPrologEnds` plays the seed in 150 timings, and has come to pass without the fix.
