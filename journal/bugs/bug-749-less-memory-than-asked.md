# Under a memory cap, a piece ran with less memory than it asked for

**Found by** a tester, which is a model, on real Slurm. In the last release nothing starts under a cap.

**Cause.** The fix for that asked Slurm for the cap, but still matched pieces against all that the nodes have.

**Fix.** Pieces are matched against what a job may have, so one that asks for more is refused.

**Test.** `TestPieceThatAsksForMoreMemoryThanAJobMayHaveIsRefused`.

Unlike nodes needed [another fix](bug-884-memory-on-unlike-nodes.md).
