# F15: roll call without wish

**Found by** a model tester.

**How it showed.** A task asked for a requeue while its agent was away, and the job completed.

**Cause.** The roll call cleared the node without its wish.

**Fix.** Each answer to the roll call carries the wish. That alone was not enough, since a job may go on without the node, or a knock may clear it. So each step also carries the wish to the script's own watchdog, within a second and before the step returns.

A node could still be lost before either way had carried it. So where the job could go on without the node, its watchdog answers only once the step's caller has confirmed the wish, or the scheduler has stopped the share. With neither, the command asks the scheduler itself, or fails.

**Cost.** Such a request takes up to 1 s.

**Test.** `TestATasksRequestIsConfirmedOnlyOnceItHasLeftANodeThatTheJobCouldOutlive`, `TestTheRollCallBringsTheRequestOfATaskWhoseAgentIsAway` and `TestATasksRequestCountsThoughTheJobGoesOnWithoutItsNode`.
