# T76-7: the move of a forwarded call stopped its tasks

**Found by** a tester, which is a model.

**How it showed.** With no fault, 4 of 34 steps on 36 nodes had tasks that got SIGTERM after about a second.

**Cause.** [Q22's fix](bug-Q22-forwarders-cost-more-than-time.md) had a node answer a move just before it noted it. The caller closes the first connection at that answer, and the node's reader took that for the caller's end.

**Fix.** An error on the first connection waits for a move that is under way.

**What went wrong on the way.** Our test stalled the first connection for good, so its close never reached the node.

**Test.** `TestTheEndOfAFirstConnectionInTheMidstOfAMoveIsNotTheCallers`.

**What it costs, and what stays.** Nothing.
