# 892: a login bash read `BASH_ENV` before `PATH` was mended

**Found by** a tester, which is a model, in reading [a fix](bug-026-srun-lost-from-path.md). A `BASH_ENV` file that looked up `srun` found Slurm's, and so did a script under `bash -lr`. The last release has Tutti's in both.

**Cause.** That release mended `PATH` in a `BASH_ENV` of its own. The script's first line comes later, and a restricted shell cannot run it.

**Fix.** In those two cases such a file is back. It mends `PATH`, and then reads the user's.

It came back under `-le`, when [a later fix](bug-911-set-e-in-bash-env.md) took the file away from such shells. They have it again.

**Tests.** `TestALoginBashHasSlurmsCommandsBeforeItReadsBashEnvOrIsRestricted`, `TestAScriptRunsAsUnderItsShellAloneButForItsPath`.

**Cost.** A `BASH_ENV` that the profile itself sets is still read before the mending.
