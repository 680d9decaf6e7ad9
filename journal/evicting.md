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

The simulator at 32d65646, on Harrowgate with one account that has the right, from `tutti gen --preemptible 0.4` and these flags. No seed had been used before.
In the last two rows each urgent workflow ran for a minute, under a limit of five, and a leader was killed within a minute of each.

| Flags | Seed | On time | Emptied for each node asked | Busy |
| --- | --- | --- | --- | --- |
| `--duration 12h --urgent-starts 6/h` | 41 | 62 of 62 | 0.95 | 97.9–98.9% |
| and `--prolog 10,140` | 44 | 66 of 66 | 1.02 | 95.0–95.8% |
| `--duration 45m --urgent-starts 80/h --urgent-kills` | 42 | **47 of 49** | 0.74 | 97.9–98.7% |
| and `--prolog 10,140` | 43 | 65 of 65 | 0.81 | **85.4**–94.7% |

"On time" allows only the grace that victims really used. One late workflow had no victims, and was promised a start 10.9 s away, which it kept. The other, of 576 nodes, was first
promised a start in 277 s, and started after 25 s. The last row's 45 minutes begin with a prolog on every node.

With 30 an hour at their drawn lengths (seeds 32 and 33, an hour each, with kills, on an earlier build), 50 of 55 were on time. Four of the five late ones had 576 nodes,
and all five were first promised starts 6 to 20 minutes away.

The first row's load on seed 51, at 97bc99d3, had 70 of 70 on time.

A site with no urgent jobs pays nothing that can be measured. `sim --no-compare` of `gen --duration 3h --seed 77` took 42.6 s (37.9–42.8) at 2a98bdbc, and 41.6 s (37.3–44.9) with eviction,
at 96576684. Those are three runs each, in turn, on an idle machine, with the same counts of starts and promises.

On real processes, 90 s of Harrowgate with `--compress 60` had 16 urgent workflows. All were on time, and they emptied 1.10 nodes for each.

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
Its faults seldom fell between a saved hold and its commit, and no seed had over five urgent jobs. Seeds that aim at both now catch each within ten.
