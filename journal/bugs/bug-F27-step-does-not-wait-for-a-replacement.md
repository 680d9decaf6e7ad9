# F27: a step failed where it should have waited for a replacement

**Found by** a model tester.

**How it showed.** `srun -r1 -N2` and `srun -N3 -w NODE` failed at once while a job of three nodes awaited a new one.

**Cause.** The choice to wait had its own count of nodes, which knew nothing of `-r`, `-x`, or `-w` with `-N`.

**Fix.** It asks the function that places the step which nodes that may have.

**Test.** `TestAStepWaitsForAReplacementOnlyIfItNeedsOne`.
