# Joint starts chased each other through an ordinary job

**Found by** a developer, which is a model, in the simulator with real replicas, in one of 1,000 random tangles of workflows and jobs. It was not tried on real processes.

**How it showed.** Three workflows' joint starts went to and fro by hours, several times a second, with nothing else happening. Their reserved nodes moved with them.

**Cause.** One of them moved a job's reserved start, and the job took the next one's room. A survey names only the workflows that are themselves in the way, so the parent saw no circle to break.

**Open.** One fix was built. A part whose joint start comes back to an earlier value is wavering, and a survey names those that waver ahead of a part that has lost its room to jobs.
With it 500 other tangles and this one settled, and all our tests passed. Its wait ratios were 1.07, 1.10 and 1.04, which we took for noise, and we put it in.
A tester, which is a model, then showed that on a busy site every joint start wavers, since jobs come and end early. Two workflows that shared no node were taken for a circle, and a lower job delayed one by 15 hours (1730). That is far commoner, so we took it out again.
A fix must show that the waverer had something to do with the lost room.

**Test.** `TestKnownJointStartsChaseEachOtherThroughAJob` is expected to fail. `TestAllInTangledCirclesRun` plays such tangles to their end.

**Since then.** Fixed by [one order of workflows](../one-order-of-workflows.md), and tested by `TestJointStartsSettleInAnyTangle`.
