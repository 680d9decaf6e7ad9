# 764: a profile with `readonly PATH` failed a login script, and one with `set -u` hid `srun`

**Found by** a tester, which is a model, in reading new fixes. The last release has only the second.

**Cause.** Our assignment to `PATH` was fatal if that was read-only. And the trap that outlasted a profile's error was set only if `-u` came before the profile.

**Fix.** The hooks gave way to [a first line](bug-026-srun-lost-from-path.md), which runs whatever became of the profile. It tries the assignment in a subshell first.

**Test.** `TestAStrictProfileCostsALoginScriptNoMoreThanItMust`.

**Cost.** A read-only `PATH` stays as the profile made it, so that script may find another `srun`.
