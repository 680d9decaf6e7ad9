# Two ways to get a limit that nobody asked for

**Found by** a tester, which is a model, on real processes.

**How it showed.** `scontrol update TimeLimit=+30` on an array cut one task from 10 h to 1.5 h, and `-30` raised a hetjob's part from 1 h to 9.5 h. A hetjob's first part
with no `--time` was killed at a later part's limit.

**Cause.** The change was worked out from the array's limit, or the longest piece's, and then set for all. And a part with no limit was written as zero, which in a spec means the job's.

**Fix.** A change with a sign goes to each task by itself. It is refused if a job's pieces or alternatives have different limits, since a new limit is every piece's; Slurm
refuses it for any hetjob. A first part with no limit gets the default, with the usual warning.

On the command line, though not in directives, Slurm 22.05 gives such a first part the last part's limit. We did not copy that at first, on the belief that the default ends no work early. [That was wrong](bug-290-first-part-loses-command-lines-limit.md).

**Tests.** `TestALimitIsChangedFromEachJobsOwn` and `TestAFirstPartWithNoLimitHasTheDefault`.

**Cost.** Two calls for each task.
