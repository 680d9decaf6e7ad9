# 890: our first line ended a tcsh script, and the job completed with nothing done

**Found by** a tester, which is a model, in reading [a fix](bug-026-srun-lost-from-path.md). The `.cshrc` had made `path` read-only, or unset it. A Bourne shell under `-e` ended too, if its profile had run `set -r`. The last release runs them all.

**Cause.** Any error ends a csh script, and we had guarded only the Bourne shells' assignment. A restricted shell refuses even the guard.

**Fix.** Csh is given no first line. A guard in a subshell would itself end a script under `-e`. The Bourne line does nothing in a restricted shell.

**Tests.** `TestOnlyAScriptThatItsShellReadsIsGivenAFirstLine`, `TestAProfileThatRestrictsItsShellEndsNoScript`.

**Cost.** A `.cshrc` can hide Tutti's `srun`, as in the last release. A script whose profile restricts its shell finds our line in `$0`.
