# 5405: a crash of Slurm's controller just after a pilot's start cost the promise

**Found by** a model, when an older bug's script failed in 3 runs of 7.

**Causes.** The controller forgot the pilot, and gave its number to the successor. The node then took that for a second copy, and Slurm drained it.
Once that was mended, 2 runs of 10 still failed. The lost pilot could start no guards, and its giving up was blamed on its node.

**Fix.** The bridge uses up the lost numbers with `sbatch --test-only`. It judges a pilot that gives up only after the next scan, and tries another if Slurm has lost its job.
A new leader does not know the lost numbers, and another user's job may take one first, as in plain Slurm.

**Tests.** `TestAPilotThatGivesUpSinceACrashHasLostItsJobCostsNoStart`, and `TestBridgeGivesALostPilotsSuccessorAnotherNumber` on real Slurm.
