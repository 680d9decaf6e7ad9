# An outage that ends within a booking's lead fails it

**Found by** the explorer, with prologs and bookings together: `tutti explore --seed 4398046515217`. About one such seed in 14 showed it.

**How it showed.** An outage of the parent dropped a booking's holds, and ended 26 s before its start. Its cluster's [lead](../phases.md) was 29 s, so it could not be held again. Its prolog would have taken 6 s.

**Fix.** A booking that was granted has nothing to lose by trying. So if its nodes are free now, it is quoted its begin time with whatever is left of its lead. We had feared that an entry's margins would have to depend on the time,
but a hold already begins no sooner than now. None of 150 such seeds fails.

**Test.** `TestBookingOutlastsAnOutageThatEndsWithinItsLead`.
