# A folder from before a restore overruled its group

**Found by** a model tester, on real processes.

**How it showed.** A site was restored and took new jobs. One replica's folder was then rolled back to a copy from before the
restore. `tutti up` exited with 0, every job since the restore was gone, and the jobs that the restore had removed were back.

**Cause.** A restore starts a new log at term 1, so the old log looked like the best, and recovery elected it. The only guard was the
revoked credential, which `up` renews, and which a copy of `data` alone never had. An old log that was *shorter* was as bad: its terms
and indexes matched the new log's, so Raft appended to other rows and said nothing.

**Fix.** A restore marks the data, and the credentials, with the job number from which it goes on. That rises with each restore.
Recovery reports carry the mark. Data with a lower mark than any that its replica knows of stays out of Raft, and its report counts for
nothing. It is dropped, and filled like a lost disk, once a majority show data with a higher mark. So one wrong mark empties no one.

A restore by an earlier version left no mark, but it moved the job numbers far ahead. Until it first recovers, such data reports the
highest number in its rows and log. If another replica has committed a higher one, this data is from before a restore or has nothing that
the other lacks, and either way can go. `restored.json` gives the same floor to a group of one.

| Option | Against it |
| --- | --- |
| Have `up` refuse a revoked replica | Misses a copy of `data` alone, and a credential issued by hand |
| Start the new log at a term and index from the date | Rests on the clock even when the old disks are there, and does nothing for a group of one |
| Refuse the folder when it is opened | Only a new credential could tell, and one bad disk would stop `up` |

**What cannot be known.** After a restore by an earlier version, a bridge has no job numbers to compare. Nor can a group tell if all
its folders go back and `restored.json` is not on their machines.

**What went wrong on the way.** The first draft joined Raft as soon as it had dropped its data. Rows are read from the disk, so on a slow
one the standby could have loaded the old rows. It now waits for that write.

**Tests.** `TestDataFromBeforeARestoreIsReplaced` and the three after it in `replica/descent_test.go`, and
`TestAFolderFromBeforeARestoreLosesNoLaterJob` on real processes.

**Cost.** Format 5. `processes.before-TIME` can no longer be moved back to undo a restore. At the upgrade of a restored site, a replica
that lags its group's job numbers fetches a snapshot.
