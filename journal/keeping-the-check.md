# Keeping the check

The scripts of [the earlier independent checks](independent-check.md) were thrown away, so nobody could repeat them. `check/` is a new one that
stays. It is model-made, by a model that wrote none of Tutti, and its rules come from the manual.

## Choices

- **Users, faults and judge meet only in files.** So other machines' fault tools need write only a log, and an old record can be judged again.
- **Excuses are worked out from the fault log,** and never from Tutti's own reasons. The judge finds for itself when a group had no majority,
  so no fault of one replica can excuse a lost start.
- **Cuts go through relays.** The test hooks can only isolate a process from everything outside a set, clients included. Relays can cut a leader from its agents
  alone, and one way.
- **One account owns every script.** Fair-share is tried with fresh accounts, so the nodes need no users.

Later came rules for revocation, restores, restarts, output files, grace, ports and reused keys, and the plan `lone`. A drain and an absent
agent excuse less than they did, and every kind of call but a batch is now timed.

## That it can fail

| Build | What failed |
| --- | --- |
| A new leader forgets the throttle | the throttle, 9 times |
| Drained nodes are given out | starts on drained nodes, 48 times |
| Backfill ignores reservations | the order that was worked out in advance, 85 times |
| Holds outlive their link | nothing at first: every T was near, so each hold lapsed by itself. With one distant T added, 12 times |
| A start has no deadline | 3 late starts in `lone`. On four cores nothing did, because each freeze landed late enough to be an excuse |
| The release, on seven machines | 8 starts lost to a leader's cut links, and 8 undercharges |

## What it found

- An agent that was killed at T and stayed away made every whole listing refuse, for the 400 s that it was watched. The doubt now ends by T + 30 s.
  The driver found this by accident: it hung on a named pipe while it copied that agent's folder.
- One user's whole listings that pile up during a change of leader took 2 to 4 s, because they were put off for a second at a time.
- `max_rate` missed calls that had waited for an election (aa92129).

## The last runs

The seeds were fixed beforehand, and both commits have the same product code. The first set ran up to four at a time on 16 cores. The second had eight cores for each run.

| Commit | Plan | Seed | Jobs | Calls | Checks | Faults | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 765a70e | `single` | 901 | 2,464 | 29,989 | 808,602 | 25 | **Failed:** 25 slow answers, 1 restored job |
| 765a70e | `single` | 902 | 2,424 | 29,717 | 830,720 | 24 | **Failed:** 60 slow answers |
| 765a70e | `any` | 903 | 2,236 | 29,582 | 830,889 | 50 | **Failed:** 1 slow answer |
| 765a70e | `any` | 904 | 2,621 | 57,370 | 2,068,012 | 51 | **Failed:** 1 restored job, 1 charge |
| 765a70e | `lone` | 905 | 2,960 | 59,497 | 1,877,579 | 40 | Passed |
| 765a70e | `outage`, 760 s | 906 | 2,910 | 389,305 | 1,898,718 | 1 | **Failed:** 86 slow answers, 1 status that timed out |
| b8e4384 | `single` | 901 | 3,039 | 60,365 | 1,907,713 | 28 | Passed |
| b8e4384 | `single` | 902 | 3,076 | 60,862 | 2,162,639 | 28 | Passed |
| b8e4384 | `any` | 903 | 2,473 | 53,588 | 1,470,983 | 52 | Passed |
| b8e4384 | `any` | 904 | 2,362 | 55,700 | 1,583,029 | 52 | Passed |
| b8e4384 | `lone` | 905 | 2,093 | 57,171 | 1,228,261 | 39 | Passed |
| b8e4384 | `outage`, 760 s | 906 | 3,543 | 428,356 | 3,499,072 | 1 | Passed |

The restored jobs and the charge were the rules' mistakes, and are in the table below. The rest came from a starved machine, with a load
average of up to 160. All four sites stalled in the same seconds, one of them before its first fault. In `single` the median call took 0.1 to 0.3 s,
against 5 ms in the second set. Those failures stand: Tutti does not answer within 2 s on a machine that has no CPU to spare.

The second set was announced as the last before it began, with the same limits, load and seeds, and a second reader accepted it on those terms.
Its records pass by the rules of 9fb856a too.

Much of [what the check leaves out](../docs/checking.md#the-rules) was tried once by hand, on an idle site, and was as the manual says. That included
permissions, exit codes, a restart with growth among 20 promised starts, a group of five, `--trust-disk`, damaged files and a silent agent's 15 minutes.
One slip was found: a backup that was not permitted exited with 1, and not 3. Full disks, upgrades, overload, the page and MPI were not tried.

## Again, after the fix to charges

The agent changed after those runs (98858b5), so another model that wrote none of Tutti repeated them on 1c92f0e. The seeds were new and fixed
beforehand, each run had eight cores, and none was repeated. The last column but one is the slowest timed answer for which the fault log has no excuse.

| Commit | Plan | Seed | Jobs | Calls | Checks | Faults | Slowest | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1c92f0e | `single` | 911 | 2,989 | 52,908 | 1,751,592 | 27 | 1.08 s | Passed |
| 1c92f0e | `single` | 912 | 2,975 | 52,643 | 1,643,305 | 29 | 0.96 s | Passed |
| 1c92f0e | `any` | 913 | 2,633 | 56,579 | 1,533,000 | 56 | 2.05 s | **Failed:** 1 slow answer |
| 1c92f0e | `any` | 914 | 2,372 | 53,682 | 1,474,839 | 54 | 0.93 s | Passed |
| 1c92f0e | `lone` | 915 | 2,701 | 57,621 | 1,868,498 | 40 | 0.70 s | Passed |
| 1c92f0e | `outage`, 760 s | 916 | 3,080 | 408,009 | 3,285,772 | 1 | 0.53 s | Passed |

The slow answer was a listing of nodes, and the machine was not to blame. Two followers were cut from their leader and from every agent.
One of them served 0.44 s after the call was sent, and then waited its full 1.5 s for the agents. The client's next try came 0.11 s after that.
[The manual](../docs/scheduling.md) says that `tutti nodes` waits then, but the rule allows 2 s in all. The failure stands, and the rule was not changed.

That model also read 1c92f0e's change to the rule for a frozen task. It only tightens it: whatever is excused now was excused before, and its test
fails by the old rule. Any event in the job's history is taken for the giving up.

## Again, after the fixes to late appointments

A third model that wrote none of Tutti ran the same plans and seeds on 250b366, which has [those fixes](late-appointments.md). Each run had eight cores, and
none was repeated. A review changed the product again meanwhile (710fa4f), so these runs say nothing of that commit.

| Commit | Plan | Seed | Jobs | Calls | Checks | Faults | Slowest | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 250b366 | `single` | 911 | 3,058 | 59,110 | 1,968,807 | 28 | 0.82 s | Passed |
| 250b366 | `single` | 912 | 3,020 | 58,910 | 1,889,510 | 29 | 0.80 s | Passed |
| 250b366 | `any` | 913 | 2,649 | 56,693 | 1,962,426 | 56 | 0.76 s | Passed |
| 250b366 | `any` | 914 | 2,737 | 59,083 | 2,417,932 | 54 | 1.51 s | **Failed:** 1 restart |
| 250b366 | `lone` | 915 | 2,586 | 60,098 | 1,969,170 | 39 | 0.76 s | Passed |
| 250b366 | `outage`, 760 s | 916 | 3,332 | 407,197 | 3,633,391 | 1 | 0.73 s | Passed |

Seed 913 made the same cut as before, and the listing of nodes took 0.68 s. The restart was the rule's mistake, and is in the last table.
All six records pass by the rules of e46362a.

The rules for GPU nodes and for that restart were each too loose as first written, and a second reader tightened each. One excused a start that was given up long before T (ad5c5c2).
The other let a fault hide a try that was already over (e46362a). Comparing verdicts on old records had shown neither, and forgeries did.

## On the final code

A fourth model that wrote none of Tutti ran the same plans and seeds three times, because the product changed twice meanwhile. 23ec4bd has 710fa4f,
821011c adds d1cc4dc, and ab1bf17 is the final product. Each run had eight cores, and none was repeated on one commit.

| Commit | Plan | Seed | Jobs | Calls | Checks | Faults | Slowest | Verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 23ec4bd | `single` | 911 | 3,069 | 58,456 | 1,969,928 | 28 | 0.97 s | Passed |
| 23ec4bd | `single` | 912 | 2,988 | 59,590 | 1,998,814 | 29 | 0.87 s | Passed |
| 23ec4bd | `any` | 913 | 2,800 | 58,471 | 2,013,074 | 56 | 0.99 s | Passed |
| 23ec4bd | `any` | 914 | 2,778 | 59,869 | 2,254,846 | 54 | 1.38 s | Passed |
| 23ec4bd | `lone` | 915 | 2,654 | 61,919 | 2,255,775 | 41 | 0.79 s | Passed |
| 23ec4bd | `outage`, 760 s | 916 | 3,318 | 410,097 | 3,479,808 | 1 | 0.30 s | Passed |
| 821011c | `single` | 911 | 3,048 | 59,524 | 2,019,737 | 29 | 1.03 s | Passed |
| 821011c | `single` | 912 | 3,006 | 60,852 | 2,193,899 | 29 | 0.84 s | Passed |
| 821011c | `any` | 913 | 2,802 | 58,279 | 1,937,999 | 56 | 0.93 s | Passed |
| 821011c | `any` | 914 | 2,340 | 54,149 | 1,277,232 | 55 | 0.67 s | Passed |
| 821011c | `lone` | 915 | 2,883 | 61,099 | 2,157,951 | 38 | 0.68 s | Passed |
| 821011c | `outage`, 760 s | 916 | 3,302 | 392,310 | 3,688,256 | 1 | 0.67 s | Passed |
| ab1bf17 | `single` | 911 | 3,101 | 59,297 | 2,037,844 | 28 | 0.84 s | Passed |
| ab1bf17 | `single` | 912 | 3,022 | 60,442 | 2,024,492 | 29 | 0.79 s | Passed |
| ab1bf17 | `any` | 913 | 2,742 | 57,099 | 2,071,812 | 56 | 1.03 s | Passed |
| ab1bf17 | `any` | 914 | 2,473 | 54,557 | 1,414,065 | 55 | 0.56 s | **Failed:** 1 charge |
| ab1bf17 | `lone` | 915 | 2,847 | 57,418 | 1,844,694 | 42 | 0.79 s | Passed |
| ab1bf17 | `outage`, 760 s | 916 | 3,250 | 385,393 | 3,372,359 | 1 | 0.56 s | Passed |

**The charge is Tutti's fault, and is not fixed.** A cancelled script on three nodes ignored SIGTERM for 1.1 s. Meanwhile its agent was killed, and came back
with an old disk, so nobody knew how long the script had run. The two nodes of another agent were charged only until their own stop, about 0.3 s each for 1.4 s.
[The manual](../docs/scheduling.md#what-a-job-is-charged) counted every node until the script's end, and let only the dead agent's own nodes stop early. The rule was not changed.

These passes do not clear what [seven machines found](separate-machines.md) in the same hour.

That model also read two changes:

- **The rule for a hidden try (32f8b0e).** The old rule was wrong: go had been given, and the script's agent was lost before it could say, which
  [is a restart](../docs/jobs.md#restarts). The new one was not as strict, since a fault excused a try that had been given up 6 s before. It is accepted with e46362a.
  This reader wrote that cure, and the rule's author landed it.
- **710fa4f.** It found no wrong answer. But a new leader took any saved silence for a long one, so a blip let a narrow job past a wide one. d1cc4dc mends that.

## Rules and load that changed after a failure

| Failure | Change |
| --- | --- |
| Those listings | They were given 4 s, as the manual describes the refusal. That was taken back: the promise is 2 s |
| A job that died in a power cut was charged 262 for 266 | As the manual says, a dead agent's nodes may stop counting early |
| A hetjob's node on a slow disk started 3 s after the script, and was charged from then | On a failing agent, it counts from its task's start |
| Idle nodes were charged for 2 s more, behind a leader's slow disk | Other agents' nodes may then be charged 5 s more |
| A booking was refused, after an outage had outlasted its window | That refusal is allowed |
| A ten-minute outage left more work than four minutes could finish, and Slurm's commands took up to 12 s to fail | The users had gone by listings, of which there were none, and piled up thousands of submissions. They now count their own |
| Nodes were charged through a failover, and tasks lived on a paused machine | Other agents' nodes may be charged until the next leader serves. An overdue SIGKILL has 1 s from the waking |
| A late try made a held job after its repeat was refused, so it never ended | The users cancel such jobs |
| A start was lost while every agent with GPUs was away | That is an excuse (`noGPUs`), since no node could fill the hold |
| Nodes went uncharged whose agent was lost just after the end, or was silent until the attempt was given up | Both are allowed, within bounds that are worked out from the fault log (`told`, `givenUp`) |
| A job that was cancelled just before a backup had no exit code after the restore | It had none at the backup either. Exit code and charge may be lacking only if it was still being stopped. Before, any cancelled job's charge could differ |
| A job was charged 24 for 27.8. Its script left tasks, which died during an outage, and then their agent was wiped | An agent can tell of an end only once its own tasks are dead |
| On seven machines, a job of 0.5 s was free, after its schedulers and then its agents lost power | That was excused, and then taken back: [the agent was fixed](charging.md#a-script-that-ends-just-before-a-power-cut) |
| There too, a task that was frozen past its limit was given up for dead, and neither charged nor reported to a window | Both are allowed, if the freeze covered the end of the limit and grace, and the giving up |
| There too, a start was lost with half of the GPU nodes cut off, and the rest kept by scripts on silent agents | That is an excuse at T (`shortOfGPUs`), if T was promised before the deciding silence was 2 s old. Of all the promises in 25 records, it newly excuses that one. A second, promised 19 s into the silence, still fails, and [Tutti was fixed](late-appointments.md#nodes-that-the-plan-expected-back) |
| A workflow was told of a restart, after its agent came back with an old disk between go and T. Its next T was earlier than the lost one | The manual counts that try, but the rule looked only between the two launches. It now goes by the order of the history. In 29 records, that changed no other job's allowance |
| On seven machines, a workflow that was cancelled while frozen was charged 0.2 for 49 | It was given up for dead, which leaves no event in a cancelled job's history. None is needed if the freeze lasts 5 s past the limit and grace (821011c). Of about 63,000 jobs, only that one's bound moves. Another reader accepted it |

## A mixed site

**The problem.** The check had never met a Slurm child, a real MPI library, more than two kinds of node, a booking or a removal of nodes. We listed the five promises
as the design words them, and the pages on Slurm, bookings and changes, against the rules. The plan `mixed` adds what can be seen from outside. Holds that are not yet armed, and
reserved starts, still cannot be, so "held by two jobs" and most of promise 4 remain the audit's.

- **A flag, and not a change to the old plans,** so that their seeds play the same workloads.
- **A Slurm node is one more agent to the judge.** Its pieces then fall under every old rule, and only what the page says rests on Slurm needed excuses. They were written before the first fault was made.
- **Slurm is asked directly** what it keeps, once a second. Tutti's own count of holds would not show a reservation that it had forgotten.

### Before the last fixes

A model that wrote none of Tutti made these runs. "One" is a shared machine of 32 cores, and the load is its highest average. [Separate machines](separate-machines.md#an-agent-for-each-node) has two more.

| Product | Plan, seed, length | Load | Jobs | Faults | Verdict |
| --- | --- | --- | --- | --- | --- |
| be0a0df | `machines`, 5, 1,140 s | 228 | 16,855 | 77 | **Failed** 2, by rules 1 and 2 below. The record passes now |
| be0a0df | `none --mixed`, 1, 100 s | 115 | 2,022 | 0 | **Failed** 33: the check's own script crashed, since so short a run left the long jobs no time |
| be0a0df | `mixed`, 1, 600 s | 228 | 8,489 | 60 | **Failed** 34: rule 1, and 33 answers about one job (3) |
| 53cead1 | `mixed`, 2, 600 s | 99 | 8,560 | 74 | **Failed** 1 charge (4). A first try never began, since its ports were taken |
| 53cead1 | `machines`, 5, 1,140 s, alone on 8 cores | 47 | 16,892 | 73 | **Failed** 1 charge and 1 rerun, which stand |
| f53f72e | `any`, 921 | 83 | 2,552 | 52 | Passed |
| f53f72e | `lone`, 922 | 76 | 2,860 | 42 | **Failed** 1 final state, which was Tutti's fault |
| f53f72e | `both --relays`, 923, 600 s | 119 | 9,704 | 49 | Passed |

**Tutti's fault.** A `no_requeue` job was sent to an agent that had just been cut off for 32 s. It never ran, yet it failed as the agent came back, although a silence that short is to cost nothing.

**Two failures stand without a proven cause.**

- Seven nodes were charged 65 s for 49. Their tasks had ignored SIGTERM, and the nodes were used again 1.6 s or more after SIGKILL, while answers stalled for 0.7 s. Of 59 such jobs
  by hand, 5 were overcharged, all in the same three seconds at a load of about 100. We infer that the search for processes was starved.
- A four-hour workflow ran again 103 s after its machine was declared dead, where the rule allows 30. It was requeued and promised a start within 0.1 s. Earlier promises seem to have filled its cluster:
  by the histories, 46 to 55 of its 48 nodes were taken for the next 90 s. But that counts a piece with an alternative twice, and a sure count stayed short of 48. We wrote an excuse for a full cluster, found that it
  could not prove this case, and took it out.

**The check's mistakes,** each of which another model read:

| | What failed | Change |
| --- | --- | --- |
| 1 | A workflow that changed to another alternative seemed to lose its T | That event is judged by the T that comes with it (85e28a9) |
| 2 | A `no_requeue` task was sent to a machine that had just frozen, and failed at the node timeout | That is allowed, if it was `unknown` from the start of the silence (c82242a) |
| 3 | A job was `running` for 0.4 s as its machine woke, 8 s after its end | The freeze had missed the script, and stopped only its watchdog. It now sweeps twice (c10e418). With only the agent paused, 8 tries of 8 went from `unknown` to `completed` |
| 4 | A cancelled MPI job was charged for 5 s more than its notes showed | The check's task forked its rank after SIGTERM, and left no note of it. That happened in 13 of 52 early cancels, and in none of 65 with the rank under `srun` itself. A rank now dies with its task (f53f72e) |

**A hang that was not Tutti's.** Between machines, MPICH 4.0.2 hung in `MPI_Finalize` in 12 jobs of 12. It did so under Slurm's own `srun --mpi=pmi2` too, in 4 of 4, and MPICH has since removed a barrier there
(its pull request 6596). We did not try its `mpiexec`. With an all-to-all and a pause before the end, 12 of 12 completed.

## The runs on 2df58ee

| where | plan, seed | jobs | faults | failed |
| --- | --- | --- | --- | --- |
| one machine | `machines`, 5, for 1,140 s | 17,088 | 78 | none |
| one machine | `single`, 924 | 3,018 | 29 | none |
| one machine | `both` with relays, 923 | 9,969 | 49 | none |
| one machine | `any`, 921 | 2,395 | 52 | four rules |
| one machine, at 567a2f6 | `any`, 921, to get a record of that | 2,582 | 51 | none |
| one machine | `lone`, 922 | 2,847 | 42 | one check |
| one machine, whose disk filled | `mixed`, 2 | 5,587 | 74 | three rules |
| 126 machines | the mixed site, with only the first 600 s of its faults | 16,548 | 33 | 3 checks of 38 million |

These failures are open. No rule was changed for them, and the records of `any` and `lone` were not kept.

- **`any`.** A throttled array of workflows had not finished when the check stopped waiting. Its next task did start, so it was slow and not stuck. The other three rules seem to follow from that. The cause is not known.
- **`lone`.** A completed job differed after a restore, in its end, exit code or charge. It did not run again.
- **The full disk.** A retry with a key was refused for lack of room, though its job existed: the replica refuses before the scheduler can look the key up. That is the product's fault.
  In the examples printed for the other two rules, the check went on to cancel job 0 after refused submissions.
- **126 machines.** One T moved by 3.5 s or more because its nodes were not free. A piece on the Slurm cluster had no restart count in its second attempt. A job ran again 48 s after
  its machine was lost, which the rule for a node that is declared dead did not allow. None is diagnosed.
