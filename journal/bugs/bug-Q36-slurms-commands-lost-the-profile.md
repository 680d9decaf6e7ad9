# Q36: Slurm's commands lost the profile's variables

**Found by** a tester, which is a model.

**How it showed.** `SBATCH_ACCOUNT` was ignored in silence, and a centre's wrapper refused every pilot. The manual's `module load` failed where `/bin/sh` is dash.

**Cause.** Commands ran with an empty environment, since options in variables would change their answers, and a job inherits `sbatch`'s.

**Fix.** On a login node they get the profile's, less Slurm's own options. Those that say where a job runs and who pays are kept. `sbatch` also gets a digest of each variable, by which the pilot forgets them, since its own override the script's. The manual's script begins with `#!/bin/bash`, as it must for `sbatch` too.

**What failed on the way.** A list for `--export` has Slurm run the profile itself. `--export-file` needs a file, or a descriptor that a wrapper may close. We tried neither.

**Tests.** `TestBridgeRunsAWorkflowAtAnUntidyCentre`.

**Cost.** A profile that sets those six variables now has them obeyed.
