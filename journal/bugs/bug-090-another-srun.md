# 90: a script reached another `srun` through its profile, or through `mpirun`

**Found by** a model that tested the nodes.

**A profile that sets `BASH_ENV`,** as Lmod's does, replaced the hook with which Tutti put its folder back on `PATH`. `#!/usr/bin/env -S bash -l` had no hook at all.
The script's [first line](bug-026-srun-lost-from-path.md) now does that work.

**Open MPI's `mpirun`, called by its full path,** puts its own folder first before it looks for `srun`. That is still open, and matters where that folder has Slurm's `srun` too.

| option | against it |
| --- | --- |
| turn the prefix off | As far as we know, no setting does that for a full path. |
| have it use its ssh launcher, with a program of ours for ssh | Every Open MPI job would start its daemons in a new way, for this one case. |
| set `OPAL_BINDIR` to `${exec_prefix}/bin/.` | Tried with Open MPI 4.1. It adds only that path's last name to its prefix, so it then finds our `srun`. But with `--mca plm rsh` it no longer finds `orted`, and that works today. |
| give `srun` an option that only ours takes, in `plm_slurm_args` | It would break `mpirun` in every job that a script hands to a real Slurm. |
| mount Tutti's `srun` over the other | It needs root, and a guess at which files those are. |

**Why no setting can fix it.** Open MPI 4.1's Slurm launcher has the name `srun` built in, and looks for it and for `orted` on one `PATH`, with its own folder in front. With stand-ins for both in such a folder, the default ran the other `srun`.
`OPAL_BINDIR` had it run ours, with a `PATH` on which that folder's `orted` was not found. Finding `orted` is what a full path is for, so whatever hides one hides the other. That leaves another launcher for every job, or a mount. Neither was built.

**The harm is fixed for Slurm scripts.** A real `srun` ran its command in Slurm's job of the same number, if that was the same user's. Such a script now has a
`SLURM_WORKING_CLUSTER` that is no address. Of Slurm's commands only `srun` reads it, and it exits before it calls its controller, quoting the value, which says what to do.
Slurm 22.05 replaces the variable in a job that it is handed. By its changelog, 23.11 does not. So other scripts, which keep the real `sbatch` on purpose, do not get it.

**Tests.** `TestSlurmsCommandsComeFirstAfterAnyLoginShellsProfile`, `TestABridgedMachinesOwnSrunTakesNoJobOfTuttisForSlurms`. `TestRealMPILauncherByItsFullPathCallsTuttisSrun` is expected to fail.

**Cost.** A Slurm script that means to use a real Slurm must unset that variable.

**Settled:** [ids that no real Slurm has](../ids-apart-from-slurm.md) remove the harm.
