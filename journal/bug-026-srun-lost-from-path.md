# 26: a script lost Tutti's `srun` under another login shell, or by setting `PATH`

**Found by** the model that put `srun` on `PATH`, which left it as a limit.

**Cause.** Only bash had a hook that runs after the profile.

**Fix, in part.** A login `sh`, `dash` or `ksh` ([but not `zsh`](bug-261-login-zsh-script-is-sourced.md)) is given a line that mends `PATH` and then reads the script.

**What remains.** A script that sets `PATH` afresh gets what it asked for, and so does one in csh or fish whose start-up files do. A real Slurm's `srun` there would take Tutti's job id
for its own. An alias or a function would serve one shell, and no program that it starts. A variable that makes Slurm's `srun` fail would also reach the jobs that a script hands to that Slurm on purpose.

**Tests.** `TestSlurmsCommandsComeFirstAfterAnyLoginShellsProfile`. `TestAScriptThatSetsItsPathKeepsSlurmsCommands` is expected to fail.

**Cost.** Under those login shells the script is read with `.`, so a `return` at its top level ends it.
