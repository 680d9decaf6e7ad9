# How a hold evicts

**Problem.** An urgent workflow must start on full clusters within its victims' grace, its prolog and 5 s. Nobody may be told to stop until every cluster
has committed, the parent should gain no state, and a site with no urgent jobs should pay nothing.

## Options

| Option | Verdict |
| --- | --- |
| Choose victims at the quote, and save them in the hold | They end, fail and are chosen twice before the commit, and each case needs a repair. |
| Shorten the victims' spans when the hold is placed | Other jobs would be promised the rest of a victim's nodes, before anyone had been told. |
| **Lay the hold over the runs, and choose victims only when they are told** | Chosen. The plan is overbooked meanwhile, so nothing new starts there, and a node that comes free spares a victim. |

The order to evict is the commit, sent again with a flag once every child has reported its own. The child saves it, and a new session repeats it. Clearing is looked
at again every half second until the hold has its nodes, so a failed node only costs one more victim. With `URGENT`, the model has 6.7 million states and no violation.

Other choices:

- **An urgent job takes no hold's room,** even a preemptible workflow's. Promised starts stand, and so a wide promise can make it wait.
- **Every urgent job is the parent's,** so an account's right is counted in one place. A cancel after an eviction leaves a lien, which is the parent's one new kind of row.
- **A victim is safe once it has lost its limit's worth of runs.** A count alone would let a long job lose ten times its length. Each run counts as a tenth at least.
- **Any exit in the grace is a requeue.** Scripts that save their state commonly exit with 0. One that had really finished runs again. To believe the exit would call unfinished work
  completed and start its dependents, and to hold the job would need a person for most preemptions. Slurm 22.05 takes any exit in the grace as final, so its users must sleep until they are killed.
- **`no_requeue` is refused.** Such a job could only fail when it is preempted, as Slurm's does, and a preemptible job is promised that it will finish.
- **The lower rate and the charge for lost work touch only fair-share.** The history keeps true node-seconds. The parent names the payer in its order to stop a victim's other parts.
  To charge for them all on the first cluster would count a victim twice if two clusters chose it, and would trust a partner's count of nodes.

## Numbers

The simulator on Harrowgate, with one account that has the right. Each trace is from `tutti gen --preemptible 0.4` and these flags, on a seed that had not been used.
The last row is at 862d0aa4, and the others at 76540f32. In the rows with 80 an hour, each urgent workflow was cut to a minute, under a limit of five.

| Flags | Seeds | On time | Emptied for each node asked | Busy, by cluster |
| --- | --- | --- | --- | --- |
| `--duration 24h --urgent-starts 6/h` | 73 | 130 of 130 | 0.93 | 97.4–98.0% |
| and `--prolog 10,140` | 74 | 147 of 147 | 0.92 | 94.3–95.8% |
| `--duration 45m --urgent-starts 80/h --urgent-kills` | 71, 72 | **111 of 123** | 0.59, 0.70 | 97.7–99.5% |
| the same traces, with 90% preemptible | | **121 of 123** | 1.07, 0.97 | 98.2–99.5% |
| `--duration 3h --urgent-starts 45/h` | 75 | **141 of 154** | 0.68 | 98.2–99.3% |
| the same trace, with 90% preemptible | | **151 of 155** | 0.86 | 98.4–99.1% |
| `--duration 3h --urgent-starts 80/h --prolog 10,140` | 81 | **227 of 237** | 0.78 | 90.7–94.5% |

"On time" allows only the grace that victims really used. The jobs that were made preemptible afterwards have a grace of 30 s.

**Why some were late.** A build for the purpose printed, at each first quote, the earliest start with all victims lifted, then also without the ordinary holds, and then without any.

| Cause | kills | and 90% | 45 an hour | and 90% | 80, prologs |
| --- | --- | --- | --- | --- | --- |
| Too little preemptible work: no room within 62 s, even with no hold in the plan | 10 | | 9 | 4 | 7 |
| Earlier urgent workflows had been promised what there was | | | 2 | | 2 |
| An ordinary workflow's promised start stood in its way | | | 1 | | |
| It stopped nobody, since nodes came free in 6 to 12 s, sooner than any grace would allow | 2 | 1 | 1 | | 1 |
| It started in 8 s. Its victim used none of its 5 s, and its other node was in another's grace | | 1 | | | |

So a lost leader was never the cause. With 90% preemptible, all 27 workflows that lost one on their way were on time. The first guess had been the kills: at 35e1c0b5, seed 42's one late workflow
had a leader killed as it came. With the kills taken out it waited 24.7 s in place of 25.3 s. It asked for 512 nodes of a cluster that had 409 preemptible.
That is 7% of the cluster, though 40% of jobs agree to be stopped.

Earlier builds did no better. On seeds 63 and 64, at 45 an hour, 79% and 82% were on time. Of the late ones on those and seed 65, 57 lacked preemptible work, and about 15 met the two faults of overbooking below.

**Why prologs cost so much.** A node in its prolog is not busy. At 35e1c0b5, seed 43 (the third row's flags, with prologs) left the site 88.6% busy. Prologs had another 8.6%, and so 2.8% was idle.
Those 45 minutes begin with a prolog on every node: without the first five it was 91.1%, and without the urgent workflows and kills 93.1%. The last row has 92.5%, with 5.5% in prologs, and 95.9% with no urgent work.
Seed 68, which asked for 1.7 times as many urgent nodes in each hour, left two clusters at 89.0% and 89.8%.

A site with no urgent jobs pays nothing that can be measured. `sim --no-compare` of `gen --duration 3h --seed 77` took 42.6 s (37.9–42.8) at 2a98bdbc, and 41.6 s (37.3–44.9) with eviction,
at 96576684. Those are three runs each, in turn, on an idle machine, with the same counts of starts and promises.

On real processes, 90 s of Harrowgate with `--compress 60` had 16 urgent workflows. All were on time, and they emptied 1.10 nodes for each.

A second reader, also a model, ran seven sites of 32 nodes on real processes, with prologs, slices, a lent reservation, deadlines and `on_node_loss`. Scripts logged each step, and saved their state on SIGTERM.
It killed or paused 74 leaders, lost 19 machines and made 5 restores, under 490 jobs of which 166 could evict. Scripts were told to stop 131 times. None that was spared by faults lost its grace,
no node had two jobs, and every sum was right. Those runs found [an idle site](bugs/bug-4300-spares-kept-two-holds-from-moving.md) and [a script that ran again unasked](bugs/bug-4303-a-restored-script-outlived-its-end.md).
In an earlier run with no fault, on the same small clusters, an urgent workflow waited 22 s for preemptible ones to have their promised starts. One was stopped 40 ms after it began.

## What failed

| Symptom | Cause |
| --- | --- |
| 84% on time with prologs | The move to now waited for the prologs of spares that had joined late. |
| 4 to 8% started after 8 s, although their victims had left at once | A cluster that needed no victims put off its next pass by up to 4 s, and so offered to move too late. It now plans when it may evict. |
| After a cut of 10 s, a workflow sat for a minute on empty nodes | Clearing reset the part's state, which dropped an ask that had come in the same batch. The explorer had not noticed, since the workflow did start. |
| The audit found an appointment broken by a cut of 10 s, well before T | Victims are told only after every commit, and have their whole grace, so a delayed order delays T. [The promises](../docs/promises.md#appointments) now say so. The audit first excused any fault that ended just before a victim was told. It now wants an outage that lasted from when the order was due, and no mere failover. |
| A start was missed after a cluster lost its leader while a partner was cut off | Nobody saved the order to evict, and the parent repeats it only while all are in touch. |
| Urgent jobs waited out the grace of victims that had left at once | A wider one's hold overbooked the plan, and one that has had its victims lifts no others. It now overlooks such holds, as far as victims cover them. |
| A job of two nodes was promised a start in 23 minutes, with 267 preemptible nodes running | A wider one that was short of victims counted on nearly all of them, and its spares had the rest. Those now give way to another urgent job. |
| The audit failed long runs with prologs, or with a victim in its grace at the stop | It did not know that spares of another kind are kept for a whole limit, and knew a victim only by its outcome. |

The explorer first missed three planted bugs in 1,000 seeds each: a child that evicts on its own commit, a parent that waits for only one, and a job that is preempted without end.
Its faults seldom fell between a saved hold and its commit, and no seed had over five urgent jobs. Seeds that aim at both now catch each within 25.
