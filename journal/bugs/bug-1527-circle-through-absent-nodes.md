# A circle through absent nodes was never found

**Found by** a tester, which is a model, on real processes. The last release has it too.

**How it showed.** With two drains and eight workflows, a reserved start went to and fro by hours, several times a second.

**Cause.** A part that needs absent nodes has no room even without its rivals, so a survey named none, and the circle lacked an edge.

**Open.** The fix that we tried for [a circle through a job](bug-1580-circle-through-a-job.md), which has the same gap, passed the tester's script twice. It did more harm than good, and was taken out.

**Test.** That bug's is expected to fail. None has absent nodes.

**Since then.** Fixed by [one order of workflows](../one-order-of-workflows.md), and tested by `TestJointStartsSettleInAnyTangle`.
