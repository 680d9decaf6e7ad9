# Under `bash -le`, `set -e` in a `BASH_ENV` file was ignored, and a job that had to fail completed

**Found by** a tester, which is a model, on real processes, in reading [a fix](bug-892-bash-env-before-path.md) that kept it. The last release is right.

**Cause.** Our hook reads the user's file under `!`, so that its last status ends nothing. With `-e` on the line, bash then ignores every failure inside.

**Fix.** Such a shell gets no hook, and reads the file itself. The script's first line still mends `PATH`.

**Test.** `TestSetEInBashEnvEndsALoginBash`.

**Cost.** Under `-e`, the `BASH_ENV` file itself may find another `srun`. A restricted bash keeps the hook, and by the code this fault with it.
