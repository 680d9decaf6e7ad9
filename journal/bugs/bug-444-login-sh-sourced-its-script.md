# 444: other login shells still sourced their scripts

**Found by** a tester, which is a model, in reading new fixes. Under `bash -lp`, or `sh -l` where that is bash, a script that runs only at top level did
nothing, and completed. Ksh ignored the script's own aliases. The last release runs them rightly.

**Cause.** [The fix for zsh](bug-261-login-zsh-script-is-sourced.md) took one shell off a list, when the list itself was a guess.

**Fix.** Only dash sources its script, and it is known by the file that its name leads to. That is `sh` on Debian, whose profile is the one that sets `PATH` afresh.

**Tests.** `TestBashUnderAnotherNameDoesNotSourceItsScript`, `TestOtherLoginShellsRunTheirScriptsAsTheyWould`. The test of the path now names dash.

**Cost.** The other shells' profiles can hide Tutti's `srun`, as in the last release.

**Since then** that fix and its cost have gone with the hook, which [a first line](bug-026-srun-lost-from-path.md) has replaced. The tests stay.
