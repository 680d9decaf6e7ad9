# Holding jobs after a restore

## The problem

A restore ran every unfinished job of its backup again, though most of a day-old queue has finished or been cancelled. A copy in an empty folder ran users' scripts beside the live site.
A review of the manual found this among its caveats.

## Options

| Option | Verdict |
| --- | --- |
| Drain every node | Stops new work too, and no owner can decide for their own jobs. Not built |
| The first leader holds each job | A million jobs in one batch, or a pass between the slices. Not built |
| The restore writes a hold into each job's row | Chosen |

A job that was under way cannot have a closed ticket, so its ticket only names the hold that it gets when it is requeued. A release takes that away too. Otherwise a release just after the start would
miss the very jobs that had been running, and lower ones would pass them. The hold has a cause of its own, so that `release --restored` leaves alone what people had held.

That made two things needless. A cluster no longer keeps a restored workflow's place. And a slow site is no longer copied up to ten times, and then refused: the restore
finds the jobs that another copy shows to have ended, and gives them a hold that the one command does not release. That also covers old files. In such a backup a running workflow is
charged from the parent's row, since the clusters' rows cannot be trusted. Its clusters' fair-share lacks that charge, and it gets no fence.

**A wrong turn.** We marked every promised workflow as an accepted booking, believing that only bookings read the mark. The ranking reads it too, so it passed a workflow that had been running.
The test had only lower jobs, and we saw it in restoring a real backup by hand. It now has a lower workflow too.

**Bookings.** A booking whose start had passed was released with the rest, which failed it and cancelled its dependents, though it had completed after the backup.
We saw this in restoring backups from random moments of a mixed load. It now gets the hold that the one command leaves alone.

## Fences

A restore used to forget each share's machine, so a missed script ran beside its next attempt. A fresh fence for all would hold back every running job for 12 minutes, even on one
machine that `tutti down` had just cleared. So a share keeps its machine. The same machine can say that it has gone, and any other waits for the fence, unless the admin gives `--machines-are-off`.

**Still open.** The backup does not say where a job ran that started later, so that gets no fence. Nor does a workflow that was only starting. It takes a machine that was missed and whose agent was replaced, and then a release.
`TestKnownAScriptThatBeganAfterTheBackupHasNoFence` is expected to fail. One rule would cover these and a backup of several moments: save every agent's machine, and start no restored job until all have been heard
there, or a fence has passed. A large cluster always has a node down, so each of its restores would wait 12 minutes. It is not built.

## Revocations

A restore cannot keep a revocation that another copy of the authority made after the backup, and that only stopped replicas on other machines have: what it can read is the same as if there had been none.
We guessed that agents, which keep their folders, would bring it back. A test showed that they are never told of users' revocations. The manual's first step fetches it.

## Ids

With no old disk, new ids rest on the date. The restore is then refused unless the kernel or an admin [vouches for the clock](vouching-for-clocks.md), or the backup is from this boot, and the uptime shows that the clock has lost nothing.
A restore into an empty folder is not refused. It makes another site, which may run beside the first and can never keep its ids apart from that one's.

## One fence for all of a backup's scripts

The rule that was left open above is now built. A restore saves one row in each scheduler. While it stands, the backup's scripts keep their places and do not start, as during a sweep.
A cluster lifts it when a digest of its agents' machines equals the one that it saved for the backup, and the parent when every cluster has. Failing that, it goes after a fence, counted from the start of the leader's term, so it needs no wall clock.

| Option | Verdict |
| --- | --- |
| A fence in each job's row, dated by the restore | Rests on two machines' wall clocks, and lifting a million needs slices. Not built |
| Have `restore` look for running scripts | Sees only its own machine. Not built |
| A list of machines in place of a digest | Could name the missing one, at 2 MB for 250,000 agents. The wait is the same |

The price is 12 minutes after a restore onto other machines, with a node down, or from a backup of formats 1 to 5, unless the admin gives `--machines-are-off`. Jobs with no script do not wait.

A site that is restored into an empty folder cannot fence one that still runs: the two share no authority, and the old one goes on renewing its fences. Such a copy looks the same whether the other is alive or not.

A machine that is heard may still have such a script, which was killed only when its job next ran on that cluster. A workflow with alternatives might run on another. So it is also killed when the cluster is asked to watch any way of running that workflow.

## What waits for a hidden script

The fence kept a script from running twice, and no more. Scenarios showed three ways round it.

| Wrong | Now | Passed over |
| --- | --- | --- |
| Cancelling an ordinary job let its dependents start, on any cluster | The lobby tells of no end of a covered script that had no run under way, until the fence lifts. That saves nothing | Keeping the job live needs a fence in its row with no run behind it. It would spare the dependents of jobs and arrays that had ended before the backup |
| A workflow's task that was held in doubt gave its seat to the next | A restored cluster's fence covers all of a throttled array, as a scheduler's own already did | Keeping its seat is exact, but needs a walk when the fence lifts |
| A cancel left a forgotten run going until its limit, even on a machine in touch | It is killed, and the fence stands until it has ended | |

A forgotten task on a machine that is heard [still has no seat](bugs/bug-4110-a-forgotten-task.md).
