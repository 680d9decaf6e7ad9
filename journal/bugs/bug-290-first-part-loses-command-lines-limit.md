# `sbatch -N1 : -N1 -t 3-0` gave the script's part one day

**Found by** a tester, which is a model, in reading new fixes. The last release gave both parts three days, as Slurm does on the command line.

**Cause.** The fix of [a first part's limit](bug-082-wrong-time-limits.md) gave it the default wherever the later limit stood. Its reason, that the default ends no work early, is false for any limit over a day.

**Fix.** If the command line gives a limit, a first part without one has the longest again. In directives it keeps the default, as in Slurm.

**Test.** `TestAFirstPartTakesALaterLimitOnlyFromTheCommandLine`.
