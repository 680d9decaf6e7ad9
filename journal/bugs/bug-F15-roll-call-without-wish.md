# F15: roll call without wish

**Found by** a model tester.

**How it showed.** A task asked for a requeue while its agent was away, and the job completed.

**Cause.** The roll call cleared the node without its wish.

**Fix.** Each answer to the roll call carries the wish. That alone was not enough, since a job may go on without the node, or a knock may clear it. So each step also carries the wish to the script's own watchdog, within a second and before the step returns.

**What stays.** A job with `on_node_loss` goes on without the request of a node that dies, or is wholly cut off, before either way has carried it.

**Test.** `TestTheRollCallBringsTheRequestOfATaskWhoseAgentIsAway` and `TestATasksRequestCountsThoughTheJobGoesOnWithoutItsNode`.
