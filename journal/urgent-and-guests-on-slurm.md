# Urgent pieces and guests on a cluster that keeps its Slurm

Both were refused there. A centre that would lend a cluster is the least likely to give up its Slurm, so that left out most partners.

## Holding nodes without stopping anyone

Nobody may be told to stop until every cluster's hold is committed. So a hold must keep busy nodes, and must not yet empty them.

| option | what is wrong with it |
| --- | --- |
| No reservation: submit to the preempting partition after the commits | Nothing is held, so the commit promises nothing. Slurm picks the victims, and their grace is not known when T is agreed. |
| The bridge requeues victims itself, as root | It would touch jobs that are not its own, and replace the site's rules with ours. |
| A reservation with `MaxStartDelay` | It preempts only jobs that asked for that with `--signal=R:`. |
| **A reservation with `IGNORE_JOBS`, and a pilot in the urgent partition or QOS** | The bridge must work out whom Slurm would preempt. |

Only the last was built. A reservation stops nobody, a pending job does, and the pilot is submitted on the parent's word that all have committed.
The rest is one rule: to an urgent part, a victim's occupancy ends when its exemption does. Quotes, holds, moves and the check after each scan all read that.

These rules come from Slurm's manual and its `preempt.c`:

- `GraceTime` and `PreemptMode` are the victim's. `SUSPEND` leaves its memory on the node, so such a job is no victim.
- `PreemptExemptTime` is the QOS's, or else the cluster's. One exempt component exempts a hetjob, so none is counted.
- After giving notice, Slurm does not look at a job's victims again for `KillWait` + `MessageTimeout`, which is 40 s by default. That is added to each grace.

A wrong "yes" would preempt on other clusters in vain, and a wrong "no" only waits, so every doubt is a no.

On Slurm 22.05 beside a full Tutti cluster, with one victim that ignores SIGTERM, on four cores of a shared machine:

| Slurm's settings | first T | start, by partition | start, by QOS |
| --- | --- | --- | --- |
| `GraceTime=5`, `KillWait=3` | not noted | 37 s | 34 s |
| `GraceTime=45`, `KillWait=30`, `PreemptExemptTime` of 20 s | 182 s | 128 s | 126 s |

The second row failed at first, though the short test and 300 seeds of the model had passed. Backfill clears the times of a job that is being requeued, even while it is still leaving its nodes.
With no end it passed for one that had been stuck for ever, and the start was given up. It is now dated from the scan that first saw it so. The model cancels its victims, and could not show this.

These are the first row's seconds, from the controller's log and the scripts' own clocks. Each column is one run, by partition, with two victims. Four more like the first, two of them with a fault, took 35.8 to 36.1 s.

| until | what sets it | victims ignore SIGTERM | and `MessageTimeout=3` | victims exit at once |
| --- | --- | --- | --- | --- |
| the pilot is submitted | the bridge's wait for Slurm to save the reservation | 6.1 | 6.2 | 6.3 |
| the notice | `batch_sched_delay`, of up to 3 s | 1.6 | 1.5 | 0.8 |
| Slurm ends the victims | `KillWait` + `MessageTimeout`, and not the grace of 5 s | 12.9 | 6.0 | |
| the pilot has its nodes | Slurm's killing them, and its next pass | 7.6 | 7.7 | 2.9 |
| the start | 6 s for Slurm to save the pilot, and 2 s to arm | 8.6 | 8.7 | 8.6 |
| | in all | 36.9 | 30.0 | 18.6 |

So 22 s are Slurm's. The bridge's two waits are 12 s, and without them a crash of the controller would lose a committed hold or a running piece.
A start within the grace and 5 s, as on Tutti's own clusters, cannot be had here.

With the bridge's and the parent's leaders killed at the notice, the start took 35.8 s. With the controller killed then, Slurm gave notice again, and it took 48.0 s.
These runs also found [that the notice itself could cost the start](bugs/bug-4301-a-signalled-victim-took-its-node.md).

An urgent part has no spares, since each would cost a victim. Victims are ranked by one sort, on grace and then on lost work for each useful node. That is not the least
loss in every case: a piece of 5 nodes may take a job of 4, and then one of 100.

A second reader, also a model, struck the model of Slurm with ten kinds of fault, at 0, 10 and 31 s after a victim's notice. The grace was 30 s. All 30 workflows completed once, and left nothing.
Seven gave notice twice: three after a reserved node failed, one after a crash made Slurm forget the first, and three after an outage of 60 s had let new jobs onto the emptied nodes.

## A preemptible piece stays refused

It could have gone to a partition that Slurm preempts. But it runs in a reservation, whose nodes no other job can ask for, so it would never be preempted: a discount for nothing.
Dropping the reservation after the start is not possible while the job is in it.

## Guests

The host's code for a child with traits worked on its first run. What did not:

| found by | fault | now |
| --- | --- | --- |
| reading | Slurm's refusals name partitions, QOSes and parent accounts, and count others' jobs. Refusals crossed as they were. | Only those that are known to speak of the part alone cross. |
| reading | The pilot set `PATH` and `SLURM_SUBMIT_DIR` from the guest's words before those were expanded. | They are expanded with the rest. |
| reading | A partner could fill all 128 holds with 128 node-hours of quota. | Workflows that span sites have half. One partner can still crowd out another. |
| real Slurm | After `partner end`, a pilot waited for its tunnels to drain, and kept its nodes for 26 s. | One whose script was stopped leaves at once: 0.5 s. |

**Drift.** A bridge ignored a home's new name for T, so a drift of 0.25 s cost the start. Making a new reservation each time would be a write to Slurm for each 40 ms of drift, and fails when
the next reservation follows at once. So one that may span sites has 10 s to spare at each end, and is replaced only when the start has used that up. That keeps its nodes idle for up to 10 s more.

The first test of it moved nothing: site time leans toward the wall clocks, so a drift of the monotonic ones alone came to 0.00 s in 15 minutes. The test now skews the wall clocks, and checks that the time has moved.
