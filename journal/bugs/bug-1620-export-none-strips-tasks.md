# 1620: `--export=NONE` took the `TUTTI_` variables from a piece's tasks on a Slurm cluster

**Found by** a tester, which is a model, as a lead. A test on real Slurm then showed it.

**Cause.** Such a script has `SLURM_EXPORT_ENV=NONE`. Tutti's `srun` passes that over, as the manual says, but Slurm's heeds it.

**Fix.** On a Slurm cluster the variable is `ALL`. What was left out at submission is missing from the script already.

**Test.** `TestBridgeGivesTasksTuttisVariablesWhateverWasExported`.

**Cost.** There the script cannot read from it what was asked for.
