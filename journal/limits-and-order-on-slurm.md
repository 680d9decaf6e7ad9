# What a bridge can keep of limits and order

## A suspended piece

A resume reckons a job's end from its limit, which the bridge [rounds down](bugs/bug-1567-slurm-tells-of-too-much-time.md) to whole minutes. On real Slurm, with the bridge down, a piece of 95 s ended as `timeout` after 78 s.

| Option | Result |
| --- | --- |
| Round up | Every script is told of up to 70 s that it lacks. |
| Round up, and let the piece have that time | Not built. A partner on any other cluster still times out at the true limit, and stops the piece. So the same lie returns, with no fault at all. |
| Round up only while the job is suspended | That piece completes, but only if the bridge sees the suspension. It was the first choice, and is in cbca2edf. |
| Have the reaper round up once the bridge is silent | Not built. It leaves the 20 s before the reaper acts, and scripts are told of too much time for the whole outage. |
| **Round up 2 s before the limit runs out, by a trigger of Slurm's** | Chosen. It needs no bridge, and took the place of the rule for suspended jobs. |

The time left that `squeue` shows and the end after a resume are the same sum: the limit less the time used. So no one limit is right for both. But they are needed at different times.
A script reads its time left until that is zero, and no resume can end a job before then. With the bridge killed before the suspension and down to the end, a piece of 95 s now completes.

The price is one trigger for each piece, and a script that asks after its time has shown zero is told of up to a minute again. A trigger may take 15 s to fire, so a limit that would run out within 20 s is rounded up at once.
A controller that restarts in the last two minutes may kill the trigger's program. With the bridge down too, and a suspension, the job then still ends early, and runs again.

The test of this once hung on a busy machine. It resumed the job straight after suspending it, and `slurmd` may then do the two in the other order. Of 180 plain Slurm jobs so treated, 5 stayed stopped while shown as running. With 4 s between, none of 108 did.

The end is also trimmed before the bridge says that it is ready, so a script's first question gets the right answer. A slow controller is waited for only until 0.5 s before T, since a lost start costs more.

## A higher job with no plan yet

On real Slurm a hold on an idle node delayed such a job by 59 minutes. [Waiting for every arrival's plan](bugs/bug-035-order-on-slurm.md) would never end. A part now waits only for the higher jobs that were there before it, for at most one cycle and 10 s,
and only if its hold would begin too soon to be taken back. The delay is gone. What is left is a higher job that arrives within a cycle of the start, or that backfill does not reach. Slurm has no reservation that yields to such a job.
`TestBridgeIsKnownToDelayAHigherJobThatCameWhileAWorkflowWaited` is expected to fail.

The test of a job that waits for a scarce resource had named one only in its comment. With a real generic resource the bug does not show, since such nodes are a kind of their own.
With a real licence and `bf_licenses` a workflow waited 4 hours beside idle nodes. Such a job is no longer guessed sooner than its plan.

## A moved hold

Its reservation has `OVERLAP`, so Slurm let an admin's take its nodes. Replacing it with a plain one would leave a gap, and could not be done once a pilot is queued in it.
So a plain twin stands beside it. It needs no row: it is wanted while a committed reservation overlaps, and the usual comparison makes and removes it. The second before that is still open.

## Priority, and a workflow that waits

Neither has a better default than today's.

- Tutti's admin need not be Slurm's. A priority that passed Slurm's jobs would let one take another's nodes, so it has none there, and a workflow that waits behind them says so.
- Slurm's only ways to keep room are a reservation and a pending job. A reservation before the part's turn would pass higher jobs. A pending job may really start, alone, and cannot be planned for a joint start.
  The harm is bounded: a part holds as soon as all have their turns, however far off T is.

## A silent piece that may not run again

The bridge, the pilot and the guards each gave a silent node up at the node timeout, which failed a `no_requeue` piece that a pause would have left whole. All three take that time from one place, and for such a piece it is now its limit.
Waiting for the fence was the other option, but Slurm already judges its nodes, and ends the job of a dead one after `SlurmdTimeout`. So a dead node keeps the others for 5 minutes by default, and not 2.

## A higher job that came after the workflow

We had argued that a part cannot wait for later arrivals, since there is always a newer one. But it need not wait to *hold*. It holds at once, and only its start waits for the plans of the higher jobs that came before the hold.
Later ones have no claim on a promise. That wait ends within a cycle and 10 s, however busy the cluster is, and the hold can be taken back all that time. With the default cycle it costs a workflow on idle nodes up to 30 s, if a higher job has just come.

The rule alone passed in the model, and left the real job 59 minutes late. Real Slurm showed two more causes:

- The hold was chosen by a scan from just before the job came. Later scans now add the jobs that were eligible by then.
- The hold did give way, but its start had been moved, so the parent fell back on the first T, and a fallback heeds no rank. A workflow that has given way now has no fallback.

The expected failure looked at the job's first plan, which is made with the hold in place. `TestBridgeGivesWayToAHigherJobThatCameWhileAWorkflowWaited` demands that no piece starts, and that the job has its start back to within the same minute.

**What cannot be kept.** Slurm shows which nodes a job needs only by planning it, and has no reservation that yields. Take two jobs for which `squeue` prints the same, of which a site's topology or plug-in lets only one use an idle node.
Until backfill plans them, a bridge that takes the node delays the first, and one that leaves it idles it for the second. So a job can lose one cycle to a hold, and one that backfill never reaches is only guessed at. That one has no reserved start in Slurm either.

## Idle nodes that a waiting job cannot use

| The job | It was guessed | Now |
| --- | --- | --- |
| asks for a total of GPUs or of a feature, and has a plan | onto any nodes of the plan's kinds | onto as many of each kind as the plan has. Nodes of a kind are alike, so that is sure to do |
| the same, with a start and no nodes | as soon as any nodes were free | no sooner than that start, as for a licence |
| counts a feature, and has no plan | onto any nodes | by its counts. We had hoped not to read them, but 22.05 gave a job of two nodes with `rare*1` no plan in 300 s |
| stands behind 64 others with no plan | to want its nodes from now | from when it would first fit. One that is no narrower or shorter than an earlier one takes that one's time, so 64 more searches serve a deep queue |

The totals of GPUs were tried only on canned output. The test of a hold that gives way had misled the bridge with a count, and now does so with a constraint in brackets.
