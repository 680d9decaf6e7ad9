# A piece on Slurm had no `SLURM_RESTART_COUNT`

**Found by** the outside check, in a run with a Slurm cluster.

**Cause.** On such a cluster the `SLURM_` variables are Slurm's own. Each attempt is a new job there, so Slurm never counts a restart.

**Fix.** The pilot adds Tutti's count. In the same place, Slurm's default of `TMPDIR=/tmp` was laid over the submitter's own, which a tester found later. That default now gives way. Any other value is from
the site's prolog, and wins as it would under `sbatch`.

**Tests.** `TestBridgeRunsAgainWhateverAScriptMakesOfALostNode` and `TestBridgeGivesTasksTheirGraceAndTheOwnersTMPDIR`, on real Slurm.
