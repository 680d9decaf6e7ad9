# A bridge acts only on evidence

**The problem.** Testers, which are models, found that a bridge ran finished or cancelled work again, and called killed work completed. Each time it had chosen between two readings of one end.

| What the bridge saw | It guessed | It may also be |
| --- | --- | --- |
| An exit with 0 after a notice of preemption | by the steps' worst status | either, whatever that is |
| A batch script that died of SIGKILL | a cancel, or lack of memory under `OverMemoryKill` | the other, or the kernel's doing |
| One that died of signal 32 or 33 | a lost node | its owner's `scancel` |
| A receipt with a SIGTERM, and no verdict | a lost node | `scancel` |
| No word from a pilot whose partner had failed | a lost node | a pilot that was only cut off |
| A record that had gone from `/tmp` | a lost node | the script's own cleaning |
| A node that Slurm gave up | the piece is dead, and unfinished | it runs on, or has completed |

**What failed before.** For the notice alone: [calling it a loss](bugs/bug-881-finished-within-the-grace-runs-again.md), [the time of the exit](bugs/bug-914-completed-just-after-a-notice.md),
[`DerivedEC`](bugs/bug-742-preemption-with-grace.md), [reading that twice](bugs/bug-1720-a-steps-end-reaches-slurm-late.md) and [the steps' sockets](bugs/bug-1262-own-sigterm-looks-like-a-preemption.md).

**The rule.** The bridge reports what a loss rests on, and `jobspec.Decide` gives the verdict. The first six rows are held. The reaper copies a job's whole end to its receipt, so a forgotten job is judged by the code that judges a listed one.

**Its cost.** A script that really finishes within a preemption's grace waits for its owner, and so does a workflow that `scancel --batch` was meant to end. In the first case the partners run on, so that settling it as completed loses nothing.

## A node that Slurm gave up

| Option for a piece that may still run | Why not |
| --- | --- |
| Wait for its lease | That soon covers the whole limit, which may be days. |
| The pilot kills it after a silence | An outage of the bridge and the controller together would kill sound work. |
| **The pilot freezes it,** after 11 minutes with word from neither | Chosen. It is the agent's own fence. A dead first node now delays the next attempt by that long, unless it comes back or is declared dead. |

Slurm is asked only while the bridge is silent, once in 23 s for each piece. A guard that hears nothing of its pilot for the node timeout empties its node.

The explorer's seed 7006934 completed a workflow twice: the node died 0.6 s after its script, with the bridge cut off. Holding every piece that leaves no word would mend that, but a workflow whose short partner had finished would then never
survive a dead first node unaided. So the bridge saves whether the pilot fell silent while it was watching. Only otherwise is a workflow held whose other pieces completed.
A node that is cut off in plain sight, completes, and is not heard before its fence still runs again, as the first contract allows. A node that returns is also in a race: Slurm may kill the pilot before it has called.
On real Slurm the bridge at first dismissed such a pilot at its first call, before it had told of its end. It now orders a kill, and waits for the word.

## A first node that dies with the bridge down

[A pulse for each pilot](bugs/bug-1122-dead-pilot-keeps-its-nodes.md) would load the controller. The pilot beats to its guards instead, over `srun`'s own stream. Three of them cancel the job once it is silent past their deadline, for the node timeout, or for 7 s before the lease has grown.
They first mark the job's comment, which needs no receipt. So the other nodes are free within 30 s at the gate and on the first lease, and within the node timeout later. Seeds 7002606 and 7005329 pass.

At first they waited for their deadline at the gate too, which passed in the model. On real Slurm the nodes were free only after 40 s, since the controller takes 20 s to end a job that has a dead node.
Then they also emptied their nodes after 7 s. One case of the fault matrix, with a second node cut off for 35 s, no longer completed. Now they only ask Slurm.

They also cancelled while the bridge was up. With the first node cut off for 35 s at T, the workflow completed, but Slurm listed the job on that node for 45 and 63 s more, where the matrix allows 30 s.
So they now read the bridge's pulse first, and leave the job to a bridge that lives. The model's guards do not.

At first they compared the pulse with the node's wall clock. A second reader ran a real guard against scripts in place of Slurm's commands, and it was wrong in five of seven stories. A live bridge looked dead
to a clock that was ahead (2 s would do), or after a question that failed, and a dead one looked alive to a clock that was behind. A try went on after the pilot had been heard again. A failed `scancel` left the mark on a live job,
whose owner's cancel would then have run it again. Now a guard compares the pulse only with itself: it must stand still for six answers in 5.5 s, which end as the 7 s do. A word of the pilot's, or a suspension, starts that afresh,
and a marked job is always cancelled. The nodes are still free after 27 s. Measuring that time was wrong: under load, a guard that was resumed cancelled before it had noticed its suspension.

A bridge whose pulse is hidden by `PrivateData=jobs`, or is over 1.5 s late, still looks dead. That costs an attempt only if the pilot is silent for 7 s before its lease has grown.

Past the first lease no shorter wait is right. A guard cannot tell a dead first node from a cut, and a piece whose partners have all started must outlast a cut of under the node timeout.

The model had let a cancelled job leave a dead node after `KillWait`. Slurm lists it there until it misses the node, so the model now does too, and the judge no longer counts that as a hold.

## States and settings

The same rule serves for what Slurm prints. A job in a state that is not known keeps its nodes or else waits for some, such a node gets no piece, and both bring a warning. Stopping all holds was the other option, but one stray job would then stop every workflow.
The topology is always asked for, since the settings hide `topology.yaml`. A piece stays within one block, which meets all of Slurm's rules for blocks, and rings and tori are refused.
The newer versions' words come from their sources and manuals, and were tried only by rewording 22.05's output. The check of an account by its ancestors was tried only on canned output.

## A test that asked too much

It wanted a second run, with no hold, of a script that hides a preemption by exiting with 0. It passed once on a crowded machine, and then failed in a full run.
Slurm signals the script's tasks and its pilot together, so the script may be stopped first or exit first: one build did the former twice in eight tries. After that exit the contract demands a hold.
The demand for a second run is now made of scripts that do not exit with 0. The old scripts have a test of their own, in which they must never complete.
