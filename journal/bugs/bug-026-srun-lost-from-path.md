# 26: a script lost Tutti's `srun` under another login shell, or by setting `PATH`

**Found by** the model that put `srun` on `PATH`, which left it as a limit.

**Cause.** Only bash had a hook that runs after the profile.

**What failed.** Hooks for each shell: having it source the script, reading bash's profile for it, a `DEBUG` trap, and a `ZDOTDIR` of ours. They changed how scripts or profiles ran, in
[261](bug-261-login-zsh-script-is-sourced.md), [443](bug-443-profile-with-set-e.md), [444](bug-444-login-sh-sourced-its-script.md) and [764](bug-764-strict-profile.md). One is [back for a narrow case](bug-892-bash-env-before-path.md).

**Fix.** The shell is run just as the `#!` line says. But in the copy that it opens, that line is replaced by one that mends `PATH`, and then moves the true script into place. So line numbers stay, and a script
that reads or submits itself finds no change. That serves login shells of the Bourne family, zsh and fish. It was tried with bash, dash, ksh93, mksh, zsh and fish. For csh it was [taken out again](bug-890-first-line-ends-a-script.md).

**What remains.** A script that sets `PATH` afresh gets what it asked for. A real Slurm's `srun` there [fails](bug-090-another-srun.md) in a Slurm script, and in any other
takes Tutti's job id for its own. An alias or a function would serve one shell, and no program that it starts.

**Tests.** `TestSlurmsCommandsComeFirstAfterAnyLoginShellsProfile`, `TestOtherLoginShellsKeepSlurmsCommands`, `TestALoginShKeepsSlurmsCommandsWhicheverShellItIs`, `TestALoginScriptFindsItselfUnchanged`,
`TestOnlyAScriptThatItsShellReadsIsGivenAFirstLine`. `TestAScriptThatSetsItsPathKeepsSlurmsCommands` is expected to fail.

**Cost.** Such a script runs `/bin/mv` first. With `-v` its shell prints that line, and with `-x` a part of it.

**Settled:** [ids that no real Slurm has](../ids-apart-from-slurm.md) remove the harm.
