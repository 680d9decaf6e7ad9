# A retry that awaited its lost node was passed by a promised workflow

**Found** by a second reader, a model, in a scenario.

**How it showed.** A booking has all eight nodes of a cluster, and a lower workflow is promised its end. One node fails for 5 s. The lower workflow moved at once
onto the others, and outlasted the booked time, so the booking failed. Other work of priority 1 was passed alike, and waited. With a node to spare, both went first.

**Cause.** An entry could count on absent nodes, or on lower holds giving way, but no plan allowed it both. So the retry kept its seven nodes only from the end of the lower hold.

| Option | Verdict |
| --- | --- |
| Displace the lower hold at once | A promise would be broken for a node that may never return |
| Lift every lower hold for each entry that might borrow | Not built. A large site always has an absent node, so each pass would pay entries times holds |
| **Lift the fewest that let it start with its loan as soon as it may** | Chosen. It is the rule for a joint start over lower holds, and shares its code |

The hold stays promised. It is displaced only once the node is back, and starts at its T if that stays away. A plan tries this for its first 16 such entries.

**Tests.** `TestARetryThatAwaitsItsLostNodeKeepsTheOthers`, `TestAHigherPriorityThatAwaitsItsLostNodeKeepsTheOthers` and `TestAPromiseDoesNotYieldForANodeThatStaysAway`.
