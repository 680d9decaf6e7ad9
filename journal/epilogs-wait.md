# A job and its epilogs take turns

Closes G1, G2, T28-5, F34, T41-2, T45-2 and T40-7. T41-1 becomes the rule, and E36 is narrowed. [The manual](../docs/node-programs.md#when-an-epilog-runs) says what was built.

**Problem.** An epilog is told its job's id, and a plain one removes `/shared/$SLURM_JOB_ID`. A node ran it as soon as it had left the job. So with no fault a spare, a slow node, a node of a start
that was agreed again, or a piece that ended early deleted the folder of a running job. A model tester found 550 of 2,485 scripts overlapped under load. Five earlier fixes had each put off one kind of node's epilog, and two of them made new bugs.

## The options

| Design | For | Against |
| --- | --- | --- |
| **The node waits for the job's end** | The programs see just what Slurm's do: one prolog and one epilog, with one id, and no other job between | Idle nodes. Few spares. A workflow's epilogs need the parent |
| The node is freed, and the epilog comes later | No idle node | It would run beside another job, whose processes a plain epilog kills. Or it would wait for that job's end, while the last user's files and rights stay on the node |
| The epilog runs at once with a made-up id, and again later with the true one | No idle node, and all the spares | `rm -r` and `scontrol show job` fail on that id, and drain the node. Two epilogs for one prolog. An epilog that copies results off the node would come hours after the dependents |
| Node programs and job programs, as Slurm's `Epilog` and `EpilogSlurmctld` | The cleanest split | Every existing epilog is a node program that is told the job's id, so it is safe only once its admin has rewritten it |

Only the first was built. The others fail on programs that admins already have, which no measurement would change. What the last has to offer is kept as `node_epilog`, which is told the id 0.
To leave the variable out would turn `rm -rf /scratch/$SLURM_JOB_ID` on all of `/scratch`.

## The rule

1. An agent begins an epilog only on an order, which lapses after 10 s on its own clock.
2. A cluster gives that order only while the job has no berth, run, fence or stage-in there. For a workflow it also needs the parent's leave.
3. The job gets no nodes, on any cluster, while an order may be in effect.

A cluster tells the parent of its debt from the first prolog on. To tell only once a node waits would lose the race with the next attempt, which is agreed in milliseconds.
A fall-back or a booking cannot wait to be decided, so its commit says that no nodes may be named yet.

This removed `lateepilog.go`, halted stage-ins, the waits among a machine's slices, and an agent's guess whether its word was late. The code has grown all the same, since nothing had looked across clusters.

## Measurements

All are simulated: 3,000 nodes for 16 hours, with `tutti gen --prolog 10,140 --epilog 5,30 --sick 0.01 --node-failures 12/d --ensembles 0`, on seeds 1 to 3. *Late* counts the starts after their first T + 5 s.

| Build | Health check | Late | Utilisation, % |
| --- | --- | --- | --- |
| before | yes | 2 of 3,998 | 94.1, 93.7, 94.3 |
| no spares (208694a3, *Run no epilog of a job while any of its code may run*) | yes | 2 of 4,035 | 93.9, 93.9, 94.6 |
| **a spare for each 32 nodes** | yes | 2 of 4,042 | 93.9, 94.0, 94.7 |
| before | no | 2 of 3,974 | 92.9, 92.7, 93.4 |
| no spares, on seed 1 alone | no | 4 of 1,369 | 92.9 |
| **a spare for each 32 nodes** | no | 4 of 4,001 | 93.1, 92.9, 93.7 |

The second round of prologs covers a node that fails its prolog. Only a launch that fails at T needs a spare that is already prepared, and a wide piece is the likeliest to meet one.
These counts are too small to tell 2 from 4. **The generator's pieces all end together,** so the figures leave out the largest cost: the nodes of a piece that ends long before its partners.

Left to try: to test each machine's launches during the lead, which would find most such nodes with no health check.

## What went wrong

The explorer and a model tester found these within half an hour.

- **Epilogs got their turn only once they could run.** A fall-back that was decided while a stage-in was still being stopped took the turn first. The old nodes then waited through the whole new attempt.
- **The order to evict is a commit too,** and cleared the wait for epilogs.
- **Offering a waiting node to a run had the run reviewed, which offered it again,** for ever at one instant.
- **A node rejoined the wrong piece,** and its own stayed short.
- **We took a waiting node for one that is tidying, but it is still its job's.** An urgent job could not preempt for it (T50-1), and more time was granted though it was promised (T50-2).
- **It waited for word that it did not need** (T50-3, T50-6). A workflow with no alternative cannot go on if a piece here never started. And no piece outlasts its limit, unless it was frozen.
- **A piece with `on_node_loss` is frozen after two minutes,** not twelve, so its limit proved less than we thought.
- We believed that a lease stays 20 s ahead. It grows to the limit at once, so a piece that is lost proves nothing about its partners.

## What stays

**A cluster that cannot reach the parent keeps the nodes of a workflow that has started, or that has alternatives.** The workflow may be over, or running elsewhere, and those look the same from there.
Its limit does not settle that, since a frozen partner may make its time up. The parent likewise waits for a cluster that has been silent for over ten minutes of a run. An admin who prefers free nodes uses `node_epilog`.

**A narrow piece has no spare (D54-1).** If its prolog hangs, and the idle nodes are promised before a replacement would be back, it loses its start. The audit finds no excuse for that in one of 600 seeds with prologs (4398046513336).
To plan the replacement only for the lead did not save that start.

A bridge and a partner at first ignored a commit's wait for epilogs (D54-2). That [has been mended](closing-known-rows.md).
The explorer has no seed with a `node_epilog`.

## A spare for a narrow piece (D54-1, still open)

We built three ways to give a piece of under 32 nodes its protection back, and played each on the load above, with no health check, on seeds 1 to 3.

| Build | Late at the first T, of about 4,000 | Late at any T | Utilisation, % |
| --- | --- | --- | --- |
| no spare | 4 | 16 | 93.1, 92.9, 93.7 |
| one spare, if a node is free for the whole run | 3 | 13 | 91.1, 90.2, 91.8 |
| the same, and the plan keeps that node for the whole run | 2 | 11 | 90.9, 90.8, 91.8 |
| one spare only while no job waits, and a replacement that needs a node only for the lead | 4 | 25 | 93.3, 93.1, 93.7 |

A spare that is always kept costs 2.2 points, or about 1,000 node-hours in each run, and saves under one first start in that time. The counts are too small to show even that.
The commit *Keep a spare for every piece whose epilogs wait* has the third build, and the next one undoes it.

The replacement in the last row saves its own start with a node that is promised to a later one. It broke 40 appointments where the first row broke 20, so we left it out.
**We kept a spare that is taken only while the queue is empty.** These clusters are always full, so they do not show its gain. The row stays open for a busy cluster.

At first a promised workflow did not count as waiting, and the explorer's seed 22531192277434402 failed. Two such spares had the last free nodes, while another workflow's nodes waited for a cluster that had lost its disks.
So a third workflow lost its start. The same happens with no spare if that workflow is wider, and it is open as D54-3.

Of the 16 late starts, 13 were launches that failed at T. A test of each machine during the lead would find most of those with no idle node, and is still the thing to try.
