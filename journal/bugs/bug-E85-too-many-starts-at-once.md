# E85: more starts were promised for one moment than could be made

**Found** by a model, in [the account of the bound](../many-starts-at-once.md).

**Cause.** A workflow past 40,000 pieces in 2 s is promised a later T. Bookings counted toward that, and were not held to it.

**Fix.** Such a booking is refused, and one counts from its submission.

**What is no fault.** Past 60,000, workflows start over 5 s after their `begin`, at the T that they were promised. Ordinary jobs are promised none. Schedulers that are too slow for the bound are E72.

**Test:** `TestABookingIsRefusedForAnInstantThatHasAllTheStartsThatCanBeMade`.
`TestKnownTheLastOfAHugeCrowdStartLate` is expected to fail.
