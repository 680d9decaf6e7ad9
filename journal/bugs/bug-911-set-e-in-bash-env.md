# Under `bash -le`, `set -e` in a `BASH_ENV` file was ignored, and a job that had to fail completed

**Found by** a tester, which is a model, on real processes, in reading [a fix](bug-892-bash-env-before-path.md) that kept it. The last release is right.

**Cause.** Our hook read the user's file with `! .`, so that its last status ends nothing. If `-e` is in force by then, bash ignores every failure inside too.

**What failed.** We gave no hook to a shell with `-e` on its line. That brought 892 back, and left this bug under `-ler` and after a profile's `set -e`. Another model found the first two.

**Fix.** One rule for all options: the hook reads the file with `! builtin .`. Bash turns `-e` off inside a negated `.` or `eval`, and not inside a negated `builtin`.
The hook also finds the file as bash does (`~/`, no search of `PATH`), and reads it after a profile's `set -r`. The first line gives `BASH_ENV` back if a failed profile kept the hook from running.

**Tests.** `TestAScriptRunsAsUnderItsShellAloneButForItsPath` crosses six shells with their options, 18 profiles and as many `BASH_ENV` files, and compares each run with the same shell alone. In its first form the old code failed 447 of its checks.
It passes with bash 5.2, and its main lines with 4.4 and 5.0. Also `TestSetEInBashEnvEndsALoginBash`.

**Cost.** The rule rests on how bash behaves, and not on its manual. The test would show a bash that differs.
`BASH_ENV` keeps the hook's name where nothing may change it: after `readonly BASH_ENV` or `set -r`, and in a restricted shell whose profile fails.
