# F95: a repeat from another login node made a second job

**Found by.** A model tester, at 1eb30806.

**How it showed.** `sbatch --repeat` found no note, and `submit --key` was refused, where two machines differed in `ulimit -u` or tcsh's `HOST`.

**Cause.** A command's origin covered every resource limit, and Linux derives some from a machine's memory.

**Fix.** The origin has no limits, and none of the variables that a shell or desktop sets by itself. The stored digests of a job are unchanged, so a key of format 6 still finds its job. The cost: the same command after `ulimit -s unlimited` counts as a repeat.

**Test.** `TestARepeatFromAnotherLoginNodeFindsItsJob`.
