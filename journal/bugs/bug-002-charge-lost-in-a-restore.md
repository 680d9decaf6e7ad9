# A job that was cancelled just before a backup lost its charge

**Found by** [the outside check](../keeping-the-check.md), as a finished job that differed after a restore, and pinned down by a model tester on real processes.

**How it showed.** A job and a workflow ran for 6 s, and were cancelled as a backup was taken. After the restore the job was charged for 4 s, and the workflow for nothing.
A workflow that was simply running lost its whole attempt's charge too.

**Cause.** A run is charged when its agents report its end, and after a restore they never will. A job then counts until its agents' last saved word, which was up to
2.5 s old. A workflow's runs were dropped from the clusters' rows, because those were copied at another moment than the parent's.

**Fix.** A leader saves its agents' last word as it is asked for a backup. A restore keeps the clusters' rows of a workflow that the parent has finished, since those can only be
released. It keeps a running one's if the copies are [of one moment](bug-012-ids-and-moments-of-a-restore.md). Both then end as on any node that has restarted.

**What cannot be kept.** An exit code, or a correction by a silent agent, that came after the backup is not in it. The check's own record was lost, so we
ran `lone` 922 again, and the same rule failed once. That job had a node that was cut off from before its cancel until 2 s after the backup, and whose agent then added 0.007 node-seconds.
The rule compares the restored job with its last state, and not with its state at the backup. It is unchanged. A backup promises only what came before it, so this is not a known issue.

**Test.** `TestWhatWasRunningOrStoppingAtABackupIsChargedUpToIt`.

**Cost.** One row more in a backup's batch.

**A rule that was undone.** We let a restored charge lie anywhere between the last one and what a listing had said just before the backup, and seed 922 then passed. A second reader, a model, found that less strict: it needed no
silent agent, and a listing that wrongly said 0 would have excused a lost charge. So the old rule is back, and can fail when an agent corrects a charge after the backup. One as strict would ask for a fault on the job's nodes, and a second listing afterwards.
