# A second pilot that the bridge had cancelled turned a lost node into a cancel

**Found by** a tester, which is a model, on real Slurm. A leader was paused with its `sbatch` in flight, so Slurm had two jobs with one label. The last release has it too.

**Cause.** Once both were over, the bridge took whichever `squeue` listed first, and overwrote the number that it had saved.

**Fix.** From go on, a piece's job is the one with the saved number and submit time. Any other with its label is cancelled, and gives no verdict.

**Test.** `TestOnlyTheJobThatHadGoGivesAVerdict`.
