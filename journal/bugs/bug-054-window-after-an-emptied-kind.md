# A window after a kind of node was emptied

**Found by** a tester (a model), on real processes.

**How it showed.** All nodes of one kind were given more memory. The next maintenance window made every replica of the cluster panic, at
every start. With three kinds there was no panic, and a job that asked for 512G ran on 64G.

**Cause.** A kind that loses its nodes keeps its number. The calendar made lots only from the nodes that there were, so later kinds' lots moved
down by one. It also took "as many lots as kinds" to mean that each kind is its own lot, which one empty kind and one divided kind also satisfy.

**Fix.** An empty kind has one lot. That makes the comparison of counts true, and gives an empty lot an heir when windows come and go, which an armed
hold needs. Dropping the last window now leaves lots that are the kinds, as the next leader assumes.

**Tests.** `TestAWindowAfterAClassIsEmptiedLeavesJobsOnNodesThatSuit`, and `TestEveryLeaderStartsWithClaimsThatMeetTheirNeeds`, which plays 150
seeds of edits, windows, jobs, holds and new leaders. Its oracle checks each claim against the nodes' own features. Without the fix its first seed panics.
A site that the old program had left crashing was started with the new one: its queued job ran.

**Cost.** One more count in the plan for each empty kind while there is a window.
