# An outage that ends within a booking's lead fails it

**Found by** the explorer, with prologs and bookings together: `tutti explore --seed 4398046515217`. About one such seed in 14 shows it. It is open.

**How it showed.** An outage of the parent dropped a booking's holds, and ended 26 s before its start. Its cluster's [lead](../phases.md) was 29 s, so it could not be held again. Its prolog would have taken 6 s.

**What would fix it.** A booking that was granted has nothing to lose by trying, so it should be held again with whatever lead is left. That makes an entry's margins depend on the time, which they do not now.

**Test.** `TestKnownOutageThatEndsWithinABookingsLeadFailsIt` is expected to fail. The audit does not excuse it.
