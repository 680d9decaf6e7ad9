# F158: spares' epilogs failed a booking

**Found** by a model that tested node programs, on real processes. Nothing failed, and every program kept its limit.

**Cause.** The plan had spares back 5 s after the start.

**Fix.** Their room lasts until their epilogs should end: when the hold is placed, when they are named, and while they are prepared.

**Cost.** A workflow goes without spares more often where epilogs are long.

**Test:** `TestSparesAreBackFromTheirEpilogsBeforeABooking`.
