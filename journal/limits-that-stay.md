# Why some limits stay

These had been narrowed, and then listed with no argument. Each argument gives two cases that look the same to whoever must act, and that need opposite acts. Where there is none, it says so.

**A silent script's other nodes are reused at its limit, or 27 s after a hetjob's start.** Take a machine that is dead, and one that is paused and will wake. No scheduler hears either. For the first, promise 1 demands that a lone start's nodes are free in 30 s, and
a promise may have them from the limit on. For the second, they would have to be kept for as long as the pause, which has no bound. The nodes themselves are safe: their keys are gone, so no step reaches them. Only ssh does, until the waking watchdog kills the script.

**A machine that dies under 2 s before a partner completes** is not missed in time, so the partner's nodes may go to a lower job. A death just after the completion costs the same, and no wait covers that, since pieces may end hours apart.
For the 2 s, a live machine's silence between beats is the same as a dead one's. Every completed piece would have to keep its nodes until each partner's machine had been heard again. That would move the edge by 2 s, and idle nodes after every workflow. The workflow keeps its rank.

**An equal `sbatch` after a lost answer.** A retry and a new job are the same bytes from the same process state. Making a job doubles the first, taking the old job drops the second, and failing for ever stops both. Only the caller knows, so the command [fails once and says so](keys-in-doubt.md#what-a-second-reading-changed).
A caller that ignores that gets the reading which cannot run anything twice.

**A restore into an empty folder by a slow clock.** It has the backup and the clock. A site that stopped at the backup and one that went on give it the same two. It always passes the backup's own ids, and refuses a backup from the future. Any others were given out by
a site with another authority, which may still be giving out more, so even a right clock would not keep the two apart.

**An edit of `half_life` in place, with an upgrade from formats 1 to 4.** Those rows have an amount and a date. The old value is on no disk, so the folder equals that of a site which always had the new one. Only the order of waiting jobs is touched, and the error decays.

**All of a group's folders going back whole.** The disks equal those of a group that was switched off at that moment, which must serve without its parent. No rule can bring the later jobs back, since no copy is left.
With a neighbour in reach the loss is [reported late](data-that-has-gone-back.md#what-nothing-can-see).

**A backup of formats 1 to 4, or of a very slow site.** Its running workflows now wait behind [the restore's fence](holding-after-a-restore.md#one-fence-for-all-of-a-backups-scripts), and their bills come from the parent's row.
That their clusters' fair-share lacked the attempt had no argument, so the restore now adds it. It goes by each cluster's own rows, and not the parent's, which would count twice a piece that had ended between the copies. A bridge's fair-share is Slurm's.

## Three failures with no cause

Their records were not kept, so no run can now show their causes. A run that passes shows only that the failure is rare or gone.

| Failure | Run since | What that shows |
| --- | --- | --- |
| [15](bugs/bug-015-one-start-of-two-on-slurm.md), a piece that started once more than its partner | 112 workflows, with room on the disk | It does not come without a full disk at that size. A full node gives just that count, within promise 1 |
| [29](bugs/bug-029-start-moved-for-busy-nodes.md), a start that moved | 1,547 promised starts under faults, and 7,600 explorer seeds. 600 more seeds now | By the rule of three, under 1 start in 500 on one machine. Nothing about 126 machines, where it was seen |
| [31](bugs/bug-031-slow-throttled-ensemble.md), an array that did not finish | Its seed twice, of 1,868 and 2,150 jobs | Little: it failed one run in three, so two passes would come 4 times in 9 with the cause still there |

## Types of GPU on Slurm

A pending Slurm job that named a type was guessed onto every node with GPUs. That had no argument, and the type is now read. Counts still are not, which can only make a workflow wait.

Counts for each node or task are now read too. A job's total may be spread over more nodes than `squeue` shows, so it [goes by the plan](limits-and-order-on-slurm.md#idle-nodes-that-a-waiting-job-cannot-use).

## What outlives a Slurm

A controller that has gone for good looks like one that will return, and a reaper and a guard each have work to do if it does. So each waits, for a bounded time: a reaper for its shift of 270 s, or until Slurm's configuration has gone,
and a guard for 15 minutes without its pilot. The guard had had no bound. A pilot that has its piece's only verdict still waits to be heard.
