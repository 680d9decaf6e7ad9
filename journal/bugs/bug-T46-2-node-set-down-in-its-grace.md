# T46-2: a node that was set down late in its grace kept the rest

**Found by.** A model tester, on a real Slurm, in the fix for T42-2.

**Cause.** At the guard's one question Slurm was still keeping the node. It was let go later, with no new signal.

**Fix and test.** [T42-3's](bug-T42-3-guard-asks-only-once.md). There is still no fence, so an attempt that begins before the next question can overlap.

What was left has since been [mended](../fences-on-slurm.md).
