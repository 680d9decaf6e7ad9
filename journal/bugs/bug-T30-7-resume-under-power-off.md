# T30-7: a node was resumed while `power_off` ran for it

**Found by** a model tester.

**How it showed.** An admin had drained the node, so nothing said that it was being switched off. They resumed it, and the program killed a new `no_requeue` job.

**Cause.** The time until which the program may run was saved only for nodes that Tutti had drained. An admin's drain erased it, and a resume did not look at it.

**Fix.** It is saved for all of the machine's nodes, and outlasts a drain. A resume is refused until then.

**Cost.** After a change of leader, that is `power_off_limit` and 30 s, even if the program has ended.

**Test.** `TestANodeCannotBeResumedWhileItIsBeingSwitchedOff`.
