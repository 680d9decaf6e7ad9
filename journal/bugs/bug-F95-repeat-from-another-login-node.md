# F95: a repeat from another login node made a second job

**Found by.** A model tester, at 1eb30806.

**How it showed.** `sbatch --repeat` found no note, and `submit --key` was refused, where two machines differed in `ulimit -u` or tcsh's `HOST`.

**Cause.** A command's origin covered every resource limit, and Linux derives some from a machine's memory.

**Fix.** The origin has no limits, and none of the variables that a shell or desktop sets by itself. The stored digests of a job are unchanged, so a key of format 6 still finds its job. The cost: the same command after `ulimit -s unlimited` counts as a repeat.

**Test.** `TestARepeatFromAnotherLoginNodeFindsItsJob`.

**What a tester then found.** My first list had `CPU`, `VENDOR` and any `HOST`, which are also users' own names, so `CPU=16` got the job of `CPU=8`. `HOST` is now left out only if it names this machine. The origin has also changed, so `--repeat` does not find a note that the last release left (T4-5). That has [its own fix](bug-T4-5-repeat-across-the-upgrade.md).
