# 443: a profile with `set -e` failed a `bash -l` job before its first line

**Found by** a tester, which is a model, in reading new fixes. The profile ended in `[ -f x ] && . x`. The last release runs the job.

**Cause.** [Our hook](bug-090-another-srun.md) reads the profile with `.`, and `set -e` acted on that command's status. Bash's own reading has none.

**Fix.** Each file is read with `! .`. Unlike `|| :`, that leaves a profile's `set -e` in force within it, as tried with bash 5.2.

**Test.** `TestAProfileEndsAJobOnlyWhereBashWould`.

**Cost.** If one start-up file has set `-e`, a failing command in a later one no longer ends the job.

**Since then** that fix and its cost have gone with the hook, which [a first line](bug-026-srun-lost-from-path.md) has replaced. The tests stay.
