# An alternative that was not chosen cost its workflow its place

**Found by** a tester, which is a model, on real processes.

**How it showed.** Two users had used nothing of a cluster. The first one's workflow had a second way of using it, and the other's later job went ahead by two hours. The last release does the same.

**Cause.** An alternative counted as one node-second, so that every entry would raise its owner's standing. It ranks just ahead of its workflow's part, and so broke the tie.

**Fix.** It counts nothing against its user, whose entries are in order of submit time anyway.

**Test.** `TestAnAlternativeDoesNotPutItsWorkflowBehindALaterJob`.

**Cost.** None.

**What stays.** It is still one node-second to the accounts above, as a booking or a far begin time is. That matters only between accounts whose usage is level to the second. `TestKnownAFarBeginTimeBreaksATieBetweenAccounts` is expected to fail.

**Settled.** It no longer counts against accounts. See [What a rank counts](../rank-and-usage-to-come.md).
