# Making the judges as strict as the promises

The audit, the explorer and the outside check all passed a scheduler that showed dead jobs as running for hours, ran completed jobs again, and let a
job of priority 0 delay a workflow of priority 100 by a day. They had been written from the manual, and each time that one failed, the manual had gained an
exception and the rule an excuse. The rules below are model-made, by a model that wrote none of the code that they judge.

## What is promised, and who checks it

| Promise | Audit and explorer | Outside check |
| --- | --- | --- |
| 1. A joint start within 5 s or none; lone pieces and holds gone in 30 s | yes | yes, but for holds that nobody can see |
| 2. One job on a node; never two attempts at once; a woken machine stops the old one in 1 s | yes | yes |
| 3. Acknowledged work survives; a reused key is refused; a restore reuses no id | the first | yes |
| 4. Rank order; no lower job delays a higher one; a job whose start is now starts | samples, and from outside | like jobs, and two orders worked out in advance |
| 4. A waiting workflow is reserved at a joint start that is fresh and no later than it need be | the first 64 of a queue | one waiting workflow |
| 4. A job keeps its place through 10 minutes without a node | yes | no |
| 5. No wrong answer; unknown after 5 s of silence; no silent job blocks a listing | yes | yes |
| Given up at the node timeout, never as the user's fault; the rest stopped in 30 s | yes | yes |
| Runs again within 15 minutes, or at once if the machine is declared dead | the first | yes |
| A shorter silence costs nothing; a completed script does not run again | yes | yes |
| Ten minutes of outage stop and freeze nothing | yes | yes |
| Charges reach a dead machine's last word, and later reports correct them | explorer | yes |
| An outage during a move leaves the old T | yes | only by chance |
| A job is held after a few lost tries | only that it had cause | no |
| One MPI world; a hetjob's node lists; a job's own GPUs; nothing outlives its job | no | yes, with PMI-1 and a stray process |
| Nodes that cannot launch, signals, what a script inherits, bulk commands, stale estimates, charges by cluster, real MPI libraries | no | no: only their authors' tests |

## Failing a machine without a word

A trace's `node_down` was reported at once by a living agent. It gained `how` and `forever`, and not a new kind of `fault`, because a process fault cannot name its
victim, and other tools already read `node_down`. On real processes, a dead agent is stopped and not killed: a kill closes its connections, which is a word.

`tutti gen` makes silent failures only if asked. They need full mode, which pays for every heartbeat, so a default day on a large site would no longer be playable.

A run that is frozen and then killed has its `end` at the freeze. The other choice, the time of the kill, would show two attempts at once to any tool that does not
know of freezing. The audit keeps its nodes taken until `cleared`.

## The order, from outside

The audit replanned the scheduler's own samples. A job that the scheduler had dropped from its plan was not in them, so all four faults of order passed.

| Way | Why not, or why |
| --- | --- |
| Replan every start from the record | It must copy fair-share, kinds, spares and ties exactly. One tie that falls the other way changes the rest of the plan, and blames a sound run |
| Blame a higher job's late start, in hindsight | Jobs end early, so legal backfill often delays a real start. Only reserved starts are promised |
| Bound the reserved start from above (chosen) | After running jobs leave room, each other job or hold can block at most its own length plus the higher job's, wherever it lies. That needs no order among the others, and holds across clusters |

The bound is loose by those lengths, so it misses short delays. The faults that users meet cost hours. A job that waits while it could start needs the true order, so
that is planned in full, but only where the order is certain, and three times with different margins.

Nine records of 37c61f1, with their samples removed, now fail, and are the audit's test data. Two real logs of 28,000 and 38,000 jobs pass, with and without coupling,
and the audit of half a day of Harrowgate went from 5.3 to 6.5 s of CPU (one run each, on a busy machine).

I expected the explorer's seeds to exercise this. None of 3,000 did: limits of under 90 s are within the bound's margins. So 96 seeds in 1,024 now have
limits of up to a day. They take 2 ms each, and 12 of the first 768 failed. After the planner's first fix, 5 of 2,976 still did: three lower workflows that booked
over a job which awaited an absent node, and two chains of absences.

## Rules that were wrong as I first wrote them

Each failed on a sound run, and was changed. Those on usage, sampled parts, rows, leases, appointments and windows are looser than in 37c61f1.

| Rule | Change |
| --- | --- |
| A short absence is counted node by node | Absences that overlap count from the first. Otherwise a large cluster could idle for ever behind one wide job |
| A partner that is killed alone marks a lease's end | Not if a machine of the attempt had been silent for the node timeout |
| No row is left at the end | Rows may wait for a machine that never returns |
| A job is not running while one of its nodes is silent | It may be, once it has been given up, while its other nodes are being stopped |
| A hetjob ends with its script | Its other pieces run until the parent can stop them |
| A running job counts in full against its owner | Not once it may have been given up |
| A sampled part belongs to the job that has its number | Not if it is from before that job was sent, and the parent failed in between |
| Nothing is frozen within ten minutes | An attempt that never started whole may be |
| Every promise is an appointment | Not one that late word of a completed attempt made needless |
| A start is outside a window if its T is | Also if it really began after the window, as when a node is swapped at the last moment |

For an hour a dead machine came back with an empty disk, because on one host it cannot have a new boot, and it was charged until its return. The watchdog now leaves a
pulse, so the disk is kept again.

## Runs of the outside check

Each had an 8-core virtual machine to itself, and default settings. None was repeated on one commit. With an agent for each node, the machine was about 80% busy.
Each is judged by the rules of its hour, less those that the table above withdraws.

| Commit | Plan, seed, seconds | Jobs | Faults | Failed |
| --- | --- | --- | --- | --- |
| 37c61f1 | `machines`, 1, 480 | 7,345 | 30 | 73,929 wrong answers, 4 jobs that never finished, 19 partners left running, 4 late reruns, 2 charges, 3 slow answers |
| 02e0556 | `single`, 911, 150 | 3,056 | 28 | 10 listings of 2.5 s; 2 hetjobs that outlived their scripts by 5 s |
| 02e0556 | `any`, 913, 150 | 2,734 | 56 | 67 wrong answers, 8 slow ones and 6 kept back, all near silent agents |
| 02e0556 | `lone`, 915, 150 | 2,630 | 40 | 11,920 wrong answers, 28 slow ones and 25 kept back; 6 charges |
| 3aeb97d | `any`, 913, 150 | 2,712 | 55 | `unknown` to 54 repeated submissions |
| 3aeb97d | `lone`, 915, 150 | 2,729 | 40 | the same |
| 3aeb97d | `both`, 2, 480 | 6,751 | 41 | the same, 162 times; 7 late kills; 2 dead machines charged until their return |
| 3aeb97d | `machines`, 1, 1,140 | 17,658 | 76 | the same, 454 times; 28 overcharges; 4 jobs `running` for a moment as a silence ended |
| 06bc871 | `single`, 911, 150 | 2,967 | 28 | `unknown` to repeated submissions |
| 06bc871 | `machines`, 4, 480 | 7,701 | 35 | the same; 22 overcharges; 2 such moments |
| 06bc871 | `outage` with own agents, 3, 1,000 | 2,728 | 1 | the same; 3 overcharges; 1 such moment; 107 slow answers, 6 that timed out and some `sinfo`s of 11 s, at a load of 120 |
| 944ef14 | `any`, 913, 150 | 2,324 | 53 | 3 late kills; 1 such moment; a plan that took 2.19 s |
| 944ef14 | `lone`, 915, 150 | 2,620 | 43 | 1 late kill; 2 such moments |
| 944ef14 | `both`, 6, 480 | 7,436 | 38 | 7 late kills; 1 such moment |
| 944ef14 | `machines`, 5, 1,140 | | | lost: I gave the machines back before it had been judged |
| c4a5c08 | `machines`, 7, 480 | 7,691 | 32 | 8 late kills |
| b86f724 | `single`, 911, 150 | 2,989 | 28 | 2 late kills |
| b86f724 | `both` with relays, 8, 480 | 7,318 | 45 | 5 late kills; a workflow `running` for 0.2 s as its dead machine returned |
| 1eead00 | `single`, 911, 150 | 3,040 | 28 | none |
| 1eead00 | `any`, 913, 150 | 2,643 | 54 | no rule; the run failed, because the check's own wipe raced with a watchdog |
| 1eead00 | `lone`, 915, 150 | 2,691 | 41 | none |
| 1eead00 | `outage`, 916, 760 | 3,147 | 1 | none |
| 1eead00 | `machines`, 7, 480 | 7,386 | 35 | none |
| 1eead00 | `both` with relays, 8, 480 | 7,478 | 40 | none |
| 1eead00 | `machines`, 5, 1,140 | 16,819 | 76 | one array over its throttle, 3 times |
| 1eead00 | `any`, 914, 150 | | | stopped after a minute, to free its machine for a newer commit |
| 69afabe | `any`, 913, 150 | 2,725 | 57 | none |
| 69afabe | `lone`, 915, 150 | 2,589 | 39 | none |
| 69afabe | `both` with relays, 9, 480 | 7,952 | 41 | none |

Two failures were left after those runs.

- **The throttle.** A machine that the array had used was paused for 188 s, and the other tasks started 125 s into that. The record is lost and the long run was not
  repeated, so the cause is inferred. In four trials on real processes (machine or only its agent paused, with and without requeue), no other task started until the old
  attempt's limit had passed or its end was heard. In both with a paused machine, the old process wrote one more line on waking, which the design allows for 1 s and the rule
  counted as alive throughout. The rule now excuses that second. A second reader, a model, found the first version too loose: it excused any task that was given up, though
  the second is promised only past the fence. Now the task's limit or fence must have passed too; the check's arrays have limits of at most 60 s. Forged records show
  that it still fails a task that runs behind a cut or a paused agent, runs on after waking, wakes within limit and fence, or is overtaken before the node timeout.
- **Seed 306296** of the explorer, one of 14,000 on those two commits. A node failed after a move, the new start was lost, and the parent went back to the old T, for
  which the same node was still missing. The audit looked for a cause only after that last promise. A second reader, a model that wrote neither the parent nor the change, found the
  parent right: the old T was already promised, and the node might have returned. The first new rule looked back to the first promise for every cause, and was too loose. It
  excused a renewed start by an outage, a silence or a node failure that was long over, and counted this very seed as near a fault. Now it looks back only for nodes
  that were lost since the first promise and were still away 7 s before T. Seven cases in `TestAppointments` hold both directions, and the first rule fails three.

Ten bugs were planted in silences, joint starts, absences and moves. A missing fence went unseen in 464 seeds, so 8 seeds in 1,024 now aim at it. All ten are caught.
