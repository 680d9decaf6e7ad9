# After an outage, a job took the node that a booking needed

**Found by** a tester, which is a model, on real processes.

**How it showed.** One booking held a large node, and another, of any kind, a GPU node. The parent was down for 30 s. An ordinary job then took the GPU node, and the first booking failed. The last release does the same.

**Cause.** A booking that lost its hold kept its start, but chose its nodes afresh in each plan. The second took the less scarce kind, which was all that suited the first.

**Fix.** It is reserved on the kinds that its hold had, while those are free. The holds fitted together, so the reservations do.

**Test.** `TestBookingsKeepTheirKindsOfNodeThroughAnOutage`.

**Cost.** One optional field in a saved booking.
