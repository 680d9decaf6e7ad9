# Prologs on Slurm

**The problem.** A bridge allowed 30 s for any prolog. With one of 140 s, a workflow on an idle cluster was promised a start and lost it, again and again. A prolog that failed cost the start too.

## What Slurm does

Tried on 22.05, with a job of two nodes in a reservation of three:

| Prolog | Result |
| --- | --- |
| Without `PrologFlags=Alloc` | It runs on the first node, and then on the others at the first step. So it counts twice. |
| Fails on either node | The whole job is `CANCELLED`, and the node is drained. |
| Hangs on one | The job is `RUNNING`, and nothing says which node it waits for. After `scancel` only that node stays `COMPLETING`. |
| A second job after either, with no list of nodes | It starts within a second or two, on the two sound nodes. |

## Spares

| Option | Why not |
| --- | --- |
| A wider job that gives its spares back | One failure ends all of it, so more nodes only add risk. |
| Two pilots side by side | Twice the nodes. |
| A job for each node | The script's `srun` could not span them. |
| A new reservation after a failure, as for a node that is down | It needs nodes that happen to be free, and the bridge would have to find the one that hangs. It remains the last resort. |
| **Spares in the reservation, and time for a second pilot** | Chosen. Slurm itself passes over the drained or hung node. |

The second pilot also replaced the older rule that gave a hold one new reservation after an outage. Spares are as many as on Tutti's own clusters, or else one for each piece, or none. A part waits for them at most one lead,
which is the least that a lost start would cost. Without that bound, a piece of two nodes on a cluster of three would wait for any job on the third.

A hang cannot be told from a slow prolog. So the second pilot goes at the last moment at which it could keep T, and never while the time is only a guess.

## Times

They are learned by the code that Tutti's own clusters use, from the pilots for prologs, and from everyone's jobs for epilogs. They are in the bridge's row, so a new leader has them.

On the model, with prologs of 140 s and epilogs of 90 s, the first promises of twelve workflows in a row were 1,289 s ahead four times, and then 1,187, 1,089, 979, 897, 843, 807, 781 and 755 s. All kept their first T, through a restart and a node that failed or hung.
A prolog of 15 minutes lost one start, and the next workflow none.

**The cost.** On an idle cluster the pilots are ready after one prolog, and T then moves forward. So the first T there is about ten minutes after the real start, which misses the goal of five. It allows for a job that overruns, two epilogs and a second prolog.
Leaving out the overrun and the first epilog on nodes that are idle now would save 190 s of that. It is not built, since a lead would then differ by node and by time. Where a partner cannot move forward, the prepared nodes wait for the first T.

A start that is lost to a slow prolog first added a long time to the record. One hang would then have counted for hundreds of starts, so the kind was timed afresh from the first guess, unless that was too short as well.
The exception was the usual case, since a lead has two prologs: one hang on a new site took the model's notice from 689 s to 3,577 s for good. Now twice the time that was lost is only a guess, which the next timed prolog replaces.

A new leader took a pilot that it had yet to hear for one in its prolog. With a fixed start and prologs of 140 s, a failover 300 s before T raised later notices from 581 s to 729 s. One 90 or 30 s before T dismissed a ready pilot as hung, and lost the start.
The explorer missed it, since a seed with faults may give starts up. A pilot that an earlier leader heard is now judged only by its own word.

An epilog was timed from its job's end, which under `OverTimeLimit` may be long past while the job still runs. It now counts from the last scan that showed the job running.

## Stage-in

It is a step of the pilot's job, and uses the agent's code on each node. A command that Slurm kills with its job looks like one that failed, and a failure is final. So the bridge believes it only after a later scan has shown the job running.
