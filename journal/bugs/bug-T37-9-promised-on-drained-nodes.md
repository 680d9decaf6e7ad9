# T37-9: a workflow stays promised after a drain or window takes its nodes during its lead (open)

**Found by** a tester (a model), on real processes. The last release has it too.

**How it showed.** A workflow was staging in, an hour before T, when all of one of its clusters was drained or put in a window. The stage-in stopped, but the workflow stayed `promised` and kept its other cluster idle until T.
An ordinary job that lost one node to a window likewise kept the rest until its lead was over.

**Cause.** `Rebook` goes through the placed holds only, and a hold leaves those when its lead begins. The review of an ordinary job counted the nodes that are up, and knew nothing of windows.

**An attempt, undone (9313c512).** After a drain or a window, a hold that was being prepared was given up at once if too few nodes of the right kinds were left for its run.
Its first version let a drain of 2 s move a fixed start by 203 s, since a new attempt needs a whole new lead. So fixed starts, bookings, deadlines and reservations went on counting on a resume.
We believed that any other workflow would keep its place in the queue. A second model tester showed otherwise:
- **T43-1.** A later promise moved into the room that it gave up. So a drain of 2 s put a workflow, even an urgent one, five hours behind a younger job.
- **T43-2.** A window that was added and removed within a second, as one is corrected, made a workflow with a deadline fail unrun.

Both are worse than a wait until T.

**Left to try.** Giving up only once the shortage has lasted, and keeping the room meanwhile.

**Tests.** `TestKnownAWorkflowThatIsBeingPreparedKeepsAStartWithTooFewNodesLeft` is expected to fail. `TestAShortDrainInALeadCostsNoStart` and `TestAWindowThatIsRemovedAtOnceCostsAStagingWorkflowNoStart` fail with the attempt, and guard the next one.
