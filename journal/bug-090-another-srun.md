# 90: a script reached another `srun` through its profile, or through `mpirun`

**Found by** a model that tested the nodes.

**A profile that sets `BASH_ENV`,** as Lmod's does, replaced the hook with which Tutti put its folder back on `PATH`. Bash now gets `--noprofile`, and the
hook reads the profile itself, in bash's order, then the user's `BASH_ENV`, and mends `PATH` last. `#!/usr/bin/env -S bash -l` had no hook at all, and has it now.

**Open MPI's `mpirun`, called by its full path,** puts its own folder first before it looks for `srun`. That is still open, and matters where that folder has Slurm's `srun` too.

| option | against it |
| --- | --- |
| turn the prefix off | As far as we know, no setting does that for a full path. |
| have it use its ssh launcher, with a program of ours for ssh | Every Open MPI job would start its daemons in a new way, for this one case. |
| mount Tutti's `srun` over the other | It needs root, and a guess at which files those are. |

**Tests.** `TestSlurmsCommandsComeFirstAfterAnyLoginShellsProfile`. `TestRealMPILauncherByItsFullPathCallsTuttisSrun` is expected to fail.

**Cost.** None.
