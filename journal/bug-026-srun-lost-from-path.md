# 26: a script lost Tutti's `srun` under another login shell, or by setting `PATH`

**Found by** the model that put `srun` on `PATH`, which left it as a limit.

**Cause.** Only bash had a hook that runs after the profile.

**Fix, in part.** A login dash ([but no other shell](bug-444-login-sh-sourced-its-script.md)) is given a line that mends `PATH` and then reads the script.

**What remains.** A script that sets `PATH` afresh gets what it asked for, and so does one in csh or fish whose start-up files do. A real Slurm's `srun` there [fails](bug-090-another-srun.md) in a Slurm script, and in any other
takes Tutti's job id for its own. An alias or a function would serve one shell, and no program that it starts. For zsh, a `ZDOTDIR` of ours with a trap was tried, and mends the path. But a system's `zshenv` that gives `ZDOTDIR` a default would then lose the user's profile.

**Tests.** `TestSlurmsCommandsComeFirstAfterAnyLoginShellsProfile`. `TestAScriptThatSetsItsPathKeepsSlurmsCommands` and `TestOtherLoginShellsKeepSlurmsCommands` are expected to fail.

**Cost.** Under a login dash the script is read with `.`, so a `return` at its top level ends it.
