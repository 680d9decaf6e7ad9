# A piece on a Slurm cluster ran the system's programs in place of its user's

**Found by** a tester, which is a model, on real Slurm. The last release has it too.

**How it showed.** A user had a virtual environment and the folder of `slurm-links` on `PATH`. The piece on a Slurm cluster ran `/usr/bin/python3`, its partner ran the user's, and the workflow completed.

**Cause.** To have Slurm's `srun` found, the pilot put all of its folder first. Our tests had looked only at which `srun` ran.

**Fix.** The folders that have another `srun` move to just behind Slurm's, and the rest keep their order. If Slurm's is not on `PATH`, it goes at the end.

At first the pilot then always set `PATH`, which overrode the login shell's under `--export=NONE`. Another tester found that (1692), and `TestAPieceThatBringsNoPathKeepsItsLoginShells` shows it.

**What stays.** A program of the user's that shares a folder with Tutti's `srun` moves with it. No order of those two folders is right for both.
A folder of links to Slurm's commands alone would be, but the pilot's files are on its first node only, so tasks on the others would then call Tutti's commands with Slurm's job id. We did not build that.

**Tests.** `TestAPieceFindsSlurmsSrunAndItsUsersOwnPrograms`. `TestKnownAProgramBesideTuttisSrunLosesItsPlaceOnASlurmCluster` is expected to fail.

**Settled.** `PATH` now keeps its order, since Tutti's `srun` passes on to Slurm's.
A piece's `sbatch` may therefore be Tutti's, so it too passes on, if its dependency names the piece's Slurm job.
