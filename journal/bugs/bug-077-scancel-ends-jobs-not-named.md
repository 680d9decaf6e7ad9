# `scancel` ended jobs that were not named

**Found by** a tester, which is a model, on real processes.

**How it showed.** Each of these exited with 0 and cancelled running work:

- `scancel --me -p basalt` ended an array's tasks on corvid, and `scancel -p corvid ID` ended a job on basalt that had named both.
- `scancel -n 'train,lr=0.1'` ended the job `train`.
- `SCANCEL_STATE=PENDING scancel --me` ended running jobs.
- `scancel $SLURM_JOB_ID_HET_GROUP_1` ended the whole hetjob.

Running the same lines against Slurm 22.05 showed four more: `-M corvid ID` ignored `-M`, a repeated option added to the filter where
Slurm takes the last, `--me -u bob` took both users, and `7+0` ended a job that has no parts.

**Cause.** There were several shortcuts, each of which widened the selection. One call stood for an array whenever no filter was thought
to tell tasks apart, which stopped being true when tasks got a choice of clusters. Every filter shared one comma-separated list type.
No command had a table of its variables. Every group of a hetjob was given the job's id.

**Fix.** One call stands for an array only if every unfinished task has been picked. `-p` goes by where a job is once it has been placed.
`-M` with an id still finds it under any of its clusters, because `sbatch` prints only one of them. Variables preset options through one
table, for `squeue` and `sinfo` too, and one whose option Tutti lacks is refused. A later group's id is `7000+1`, which `scancel` refuses.
`scontrol hold`, `release` and `update` share the selection.

For a job that still waits with `-p a,b`, Slurm 22.05 matches only the very text `a,b`. We match either name, as `squeue -p` does.

**Tests.** `TestScancelLeavesWhatRunsOnOtherClusters`, `TestScancelReadsItsFiltersAsSlurmDoes`, `TestCommandsFollowOrRefuseTheirVariables`
and `TestALaterGroupsIDIsNotTheWholeJobs`.

**Cost.** `scancel -M` with an id takes a listing first. A later group's id is no longer a number.

**A race came later.** A filter is applied to a listing, so `-t PENDING` ended a job that started between the listing and its cancellation. A stalled scheduler makes that gap seconds long.
Such a cancellation now carries `only_queued`, and the scheduler refuses it for a job that has been sent out, or whose joint start is due. `scancel` warns, and goes on.
Our first rule refused from the go on. That would have left a workflow that every listing still showed as pending. `TestScancelOfPendingJobsLeavesOneThatHasJustStarted` and
`TestCancelQueuedEndsOnlyWhatHasNotStarted` show it. It costs a field in the request, which a scheduler of the last release ignores.
