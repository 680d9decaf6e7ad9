# A restore could reuse ids, and undo an end that another scheduler had seen

**Found by** model helpers as they built backups, and listed as limits in the manual. The tests reproduced both on real processes.

## Ids

**How it showed.** After a restore whose clock was ahead, and the loss of `restored.json`, the next restore went on from a lower number.

**Cause.** Only the backup, the clock and that one file were consulted, though the old disks were in the same folder.

**Fix.** The number is also kept in `authority.pem`, without which there is no restore in place. And the restore reads the highest number in every old disk that it can find, log included, without changing them.

**What is left cannot be fixed.** With only a backup, an old copy of the authority and a clock that is behind, nothing tells a site that went on to give out ids from one that stopped at the backup. `TestKnownARestoreByASlowClockReusesIDs` is expected to fail.

**Test.** `TestARestorePassesTheIDsOnTheOldDisks`.

## Moments

**How it showed.** One replica hung, so its cluster was copied 5 s after the others. A job ended meanwhile, and its dependent there started. After the restore both ran at once.

**Cause.** The copies were not one cut: the later one had news that the earlier one's scheduler sent after it.

**Fix.** A leader that is asked for its rows sends other schedulers nothing for 0.1 s. If all have answered within that time of the first question, by the command's own monotonic clock, no such news can
exist. Otherwise it starts again with twice as long.

| Option | Against it |
| --- | --- |
| Make dependents wait again at the restore | One that has already finished cannot |
| Hold messages until the command releases them | A command that dies would need a timeout all the same |
| Begin the silence when the rows are read | Our first plan. Rows reach the disk after their messages have left, so it must begin with the question |

**A slower site.** Sessions bear only 0.8 s. At first we took a slower site's backup as it was, rather than have none. Now the command compares such copies. If one has a job that no longer waits
for a job that another has as unfinished, it starts again, up to 10 times. A pair that shows twice in a row cannot come from the moments, since the second copy of the awaited job is later than the first of its dependent. It is the site's true state, and is kept.
We looked at making the dependent wait again at the restore. That closes the ticket of a job that has begun, which the child, the parent and the arrays' throttles all rule out. A longer silence for news of ends alone would not survive a change of leader.
`TestASlowSiteIsCopiedAgainIfAJobIsAheadOfOneThatItWaitedFor` shows it, on rows that it makes up. It costs a second reading of a slow site's rows, and its backup can now fail.
At first we passed over a dependent that had finished between the copies, since it runs beside nothing. A tester showed on real processes that its own dependent does (1241), so it now counts too. [A running workflow's charge](bug-920-old-backup-drops-a-workflows-charge.md) is still lost.

**Test.** `TestNoCopyInABackupHasNewsThatIsLaterThanAnother`.

**Cost.** Each backup delays messages between schedulers by 0.1 s, and by up to 1.5 s in all on a slow site.

**Later.** A restore [checks its clock, and holds the job that had ended](../holding-after-a-restore.md), so no site is copied again.
