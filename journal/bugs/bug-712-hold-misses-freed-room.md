# A lower job took the room that a workflow left for a promised one

**Found by** a tester, which is a model, on real processes.

**How it showed.** A running workflow was cancelled, which freed two clusters at once. One of priority 10, which was promised behind it, could now start. A job of priority 0 took its nodes on one of them. The last release does the same.

**Cause.** The hold had had room on that cluster all along. It had nudged in vain, and from then on claimed nothing, so as not to idle the nodes.

**Fix.** When a workflow frees nodes or gives up a hold, the holds on that cluster nudge again, and claim their room for a second.

**Test.** `TestAPromisedWorkflowGetsTheRoomThatAnotherLeavesOnAllItsClusters`.

**Cost.** Lower jobs may wait that second. To bound that, a cluster does this once in 5 s on average, in bursts of up to twelve.

**What stays.** If the other cluster's nodes come free over a second later, or those bursts are used up, it is a case of [the stale joint start](bug-034-stale-joint-start.md). That has its test. We could not show the bursts running out: in the simulator the workflow still got its room after 24 cancels of other workflows in 36 s.
