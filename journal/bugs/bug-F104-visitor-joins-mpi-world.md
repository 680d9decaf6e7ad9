# F104: a look inside took a piece's place in its MPI world

**Found by.** A model tester, at 1eb30806.

**How it showed.** The partner's step ran with `hostname` as rank 0, and the real step waited until the limit.

**Cause.** Every `srun` in such a piece joined the world.

**Fix.** A visitor's processes are marked, also under `tutti exec`, and their steps stand alone.

**Test.** `TestALookInsideJoinsNoMPIWorld`.
