# Going on from one old disk gave acknowledged ids to other jobs

**Found by** a tester, which is a model, on real processes, by following the manual's steps for a group with most of its disks empty. The last release does the same.

**How it showed.** The surviving disk had missed a job. The next submission got its id, and a dependent of the lost job on another cluster ran once the stranger had completed.

**Cause.** Such a group [takes its term from the date](bug-136-trust-disk-leaves-a-cluster-deaf.md), but nothing moved its job numbers.

**Fix.** A leader whose term comes from the date saves that term. If it has leapt since the last one that was saved, and no restore lies between, the scheduler goes on from the job number of the present moment, as a restore does.
The saved term is in the same batch as the new number, so a leader that dies first leaves the skip to the next.

**Left.** A group of one takes its term from the date at every start, and cannot tell an old disk from a good one, so it skips nothing. The numbers rest on the clock, as after a restore.
The first breaks no promise, since only a group of three or five promises to outlast an old disk, and the second is the known issue of a restore by a slow clock.

**Cost.** Ids have 15 digits afterwards, on every cluster if it was the parent. That also follows when one empty replica has `--trust-disk` while its group has no leader, though nothing may have been lost. Each leader of a restored group writes one more row.

**Test.** `TestGoingOnFromOneOldDiskGivesNoIDTwice`.
