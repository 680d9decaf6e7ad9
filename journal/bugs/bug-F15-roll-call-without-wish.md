# F15: roll call without wish

**Found by** a model tester.

**How it showed.** A task asked for a requeue while its agent was away, and the job completed.

**Cause.** The roll call cleared the node without its wish.

**Fix.** Each answer to the roll call carries the wish. This only narrows the bug: a node that dies with the only word of a wish, or that is cleared by a knock, still loses it.

**Test.** `TestTheRollCallBringsTheRequestOfATaskWhoseAgentIsAway`.
