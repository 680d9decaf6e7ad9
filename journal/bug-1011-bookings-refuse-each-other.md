# A booking is refused for the sake of another that is refused too

**Found by** a tester, which is a model, on real processes.

**How it showed.** One batch had a booking that a full cluster refused, and one that needed only their empty cluster. Both were refused. The last release does the same.

**Cause.** A booking that is still applying is reserved like an accepted one, and the other is refused at its first quote.

**Open.** No fix was tried. The parent could ask again once the other is decided, within a booking's 5 s.

**Test.** `TestKnownABookingIsRefusedForAnotherThatIsRefusedToo` is expected to fail.
