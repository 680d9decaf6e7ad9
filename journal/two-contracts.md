# Two contracts for a lost attempt, in one function

**The problem.** A review by a model, and a script on real processes, showed a `no_requeue` job that completed while its agent was paused. It was `failed` for good, and its `afternotok`
dependent ran. The journal also listed eight ways in which a script that had exited with 0 ran again. The child and the parent each had their own `finishLate` and `doubtAbout`, which differed, and
the fleet judged every run twice, once as if its silent machines had lasted.

**The decision.** Clusters report evidence: whether a loss rests on silence, and whether the script exited with 0. `jobspec.Decide` turns a job's attempts into one of four fates. Whatever cannot be
known is a hold, which word of the machine, `tutti settle`, a release or a cancel ends. That removed the second judgement, the difference between a later attempt that began and one that may have, and
the comparing of reasons before and after each report.

| Option | Why not |
| --- | --- |
| Leave a `no_requeue` job `unknown`, and never give it up | Its partners and healthy nodes would wait for a dead machine until its limit. |
| Fail it at once if we have killed one of its scripts ourselves | True, but the silent piece may have failed or timed out first, and its dependents wait for the fence anyway |
| Let `tutti dead` rerun a job that exited with 0, as it did | The admin knows that the machine is dead, and not when it died |
| A new state for doubt | Every client and Slurm tool knows a hold already |

**A wrong guess.** We first held after every exit with 0. An older script on real processes then timed out: a node is shut down under `mpirun; echo done`, and the manual promises a requeue. There the
node itself says that it killed running tasks before the exit, so the work is known not to be whole. That one kind of evidence outweighs the exit. A paused watchdog, a silence or an idle node does not.

**What no fix can give.** A job that may be requeued runs again if [the only word of its end is lost](bugs/bug-003-completed-but-unheard.md). A paused machine
[can write as it wakes](bugs/bug-005-waking-past-the-fence.md), and with no bound if its clock stood still, since nothing on it can then tell. `no_requeue` now avoids both exactly. A failure in a cut that heals
looks like any other, and holding all of those would hold every job that fails in an outage. Slurm's commands say `R` for `unknown`, since tools take an end as a reason to submit again.

## What a second reading changed

**A silence killed sound work.** A `no_requeue` job was given up at the node timeout like any other, killed when its machine returned, and so failed. Giving up serves a next attempt, and it has none. It now waits until
the silent machine has surely stopped it, unless other bad news comes first. So it outlasts 10 minutes of silence, where it outlasted 2. Its dependents lose nothing, since they waited for the fence anyway, as did the nodes of a silent script.
The price is paid when the machine is really dead and the rest hangs: those nodes are taken, and perhaps charged, for 12 minutes and not 2. We did not build the other way, which gives up and later takes the attempt back. It saves
only a job whose machines are all silent, and must undo an end. It is still the way to save one that returns frozen, after its fence, which is an open bug. A piece on Slurm is still given up at the node timeout.

**A plain release ran it twice.** Holding and releasing an array, releasing all one's jobs, and `release --restored` each ended the hold in doubt. We thought of allowing only a release that names the job alone, but a shell loop
looks the same. So it takes `--rerun`. A job that may be requeued needs none, since its owner has accepted a second run.

## An attempt keeps everything until it has surely stopped and has its verdict

| What it keeps | Before | Now | Price |
| --- | --- | --- | --- |
| A held task's turn | Freed at once | Until its fence | The array waits up to 12 minutes. `hold --free-turn` is the old way, and is off because it can pass the throttle |
| A silent script's other nodes | 30 s, or 7 s in a hetjob | Until its fence, lease or limit, or `tutti dead` | A wide job's nodes idle for up to 12 minutes, if the one machine that dies has the script |
| The same, past the limit | Up to 30 s, which cost promised starts | Never | The script's watchdog may be some seconds later than that |
| A completed piece's place | Only if the silence was on its own cluster | Any | Lower jobs wait up to the node timeout. The audit allows exactly that |

We first thought to let a run stay unfinished while it keeps nodes. Its job would then be `unknown` for 12 minutes, and could not be settled. So the run ends, and the plan counts its remains until the fence.
A hetjob's piece on its first lease still lets go within 30 s of T, since it cannot tell a lone start from a joint one. A machine that dies in the 2 s before a partner completes is not missed in time, like one that dies just after.
Nodes that were lent until a fence still come back only as their jobs end, which needs preemption to mend.

## Charges

When a script's machine died 3 s into a job of four nodes, the job paid 102 node-seconds for 12. The bound by the script's time applied only to a script that had ended by itself, and now applies to all.

A hetjob's refund was sent at most once, and was lost with its link. Saving what is owed would have needed an acknowledgement, and a record of what had been applied. Instead a cluster may not forget the attempt until the script's
machine is heard, and every report of it is answered with the time up to which it counts. That can be repeated and can move both ways, so it also covers a false start that is learnt of late. It costs a small row on each cluster for a machine that never returns.

A new parent still charges a cancelled workflow nothing for a cluster until it hears that. The piece may have ended at any time, and the correction is billed in its own period. Runs that an earlier version requeued have no saved end, so none can be shown.

If the script's cluster lost its data, it never reported the attempt again, and the others kept their rows for good. Each report of theirs now also sends it a release, which a cluster that lacks the attempt answers with its end.
