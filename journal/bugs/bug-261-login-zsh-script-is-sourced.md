# A login zsh sourced its script

**Found by** a tester, which is a model, in reading new fixes. A script that runs only at top level did nothing, and completed. `sh -l --` did not start at all.

**Cause.** [The fix of the path](bug-026-srun-lost-from-path.md) had these shells mend it and then source the script. Zsh can tell.

**Fix.** That part is undone for zsh and after `--`, since a job that does nothing is worse than the wrong `srun`. The test of the path has lost its line for zsh.

**Test.** `TestOtherLoginShellsRunTheirScriptsAsTheyWould`.
