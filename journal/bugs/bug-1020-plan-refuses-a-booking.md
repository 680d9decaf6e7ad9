# `tutti plan` refused a booking that `submit` then accepted

**Found by** a tester, which is a model, on real processes. We had it as a lead.

**Cause, fix and test** are those of [bug 1084](bug-1084-booking-of-one-kind-behind-a-queue.md): only a real ask was quoted from the whole queue.
