# T13-1: a short booking of two nodes walled off its cluster

**Found** by a model that tested the fix of E65, on real processes. Nothing could run across its start.

**Cause.** 82759bbf had it keep every node that it could use. That was a wrong guess at E65, which we left in.

**Fix.** It is taken out.

**Test:** `TestAShortBookingKeepsNoMoreNodesThanItNeeds`.
