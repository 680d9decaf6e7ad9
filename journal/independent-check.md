# The independent check

This check is model-made: a language model that wrote none of Tutti's code listed the promises, wrote its own drivers and
checkers, and ran them. No person has reviewed it. Its checkers share no code with `internal/lab/audit` or `internal/lab/record`,
and are not in this repository.

## The promises, and what was held against each

| Promise | Checked as |
| --- | --- |
| 1. Together or not at all | Each piece starts within 5 s of a T that is in the history. A lone piece is dead, and a hold released, within 30 s. Partners of an ended piece end within 30 s of when they can be told. |
| 2. One job on a node | No two scripts, runs or armed holds share a node. Attempts do not overlap. A completed job runs again only if its agent was lost. |
| 3. Nothing lost | Every acknowledged job and cancel is there at the end. One key makes one job, and one id names one. "Nothing changed" is true. Replicas, and a site after a power cut with one bad disk in each group, recover by themselves. |
| 4. Rank order | No job overtakes a like job of higher priority, or its owner's earlier one. Three orders worked out by hand, one through four lost leaders. |
| 5. True answers | No job goes missing, or stops being finished. States agree with the runs. Listings are whole. A group without a majority does not answer, nor the parent about a cluster out of reach. |
| Appointments | T only moves earlier, and is kept unless a stated excuse applies. One lost scheduler process costs no start, and under 2 s. A listing storm delays neither starts nor other users. |
| The manual | Begin times, limits, node attributes, a fresh rendezvous, the record's format, `--trust-disk`, and a ten-minute outage. |

## Method

**From outside.** `tutti up` started four small clusters. The Go client, the command line and plain HTTPS submitted, retried,
cancelled, polled and listed about 330 times a second for 150 s, often giving up early so as to lose replies. Each script wrote
down its own start, nodes, heartbeats and end. Processes were killed, paused, wiped and rolled back, aimed at T: one scheduler at
a time in one run, and in another whole groups and agents, all groups at once, ending in a power cut.

**From records.** Seven hand-made traces were played by `tutti bench`, and six by `tutti sim`. They have every kind of fault,
overlapping faults, and Harrowgate with 40,000 jobs queued. As a control, rolling back every disk of a group must show a lost job.

## Findings

| | What happened | Cause |
| --- | --- | --- |
| Promise 5 | A repeated submission said `promised` 16 s after the workflow had run, while `show` refused to answer. | Retries skipped the test for a cluster out of reach. |
| Promise 2 | Two attempts ran on one node for 5 s. The first fix failed if the folder was named through a symbolic link. | An agent with a lost disk did not wait for its old script. Simulated nodes die with their agent, so no simulation could show it. |
| Promise 5 | A workflow was shown as `running` 31 s after its end. | The parent answered parked queries before it had acted on the child's inventory. |
| Promise 4 | Reserved starts were too early. Tutti's own audit caught this, on this check's trace. | A change made during the check counted a moving hold's spare nodes twice. |
| Storm | `tutti bench` took 20.9 GB, and other users waited 6.6 s. | The driver had no bound on listings in flight. From separate processes they waited 0.16 s. |

All five were fixed. The first check's last run, at commit 863fcce and a load average of up to 95, gave:

| Promise | Checks | Failed |
| --- | --- | --- |
| 1 | 18,365 | 0 |
| 2 | 250,833 | 0 |
| 3 | 545,964 | 0 |
| 4 | 14,513 | 0 |
| 5 | 561,255 | 2 |
| Appointments | 77,384 | 0 |
| The manual | 60,107 | 0 |

**So that run did not pass.** Both failures are listings of one workflow. An agent was killed as it launched a piece, and before
it could say so. All three scripts ran, but the workflow was listed as `promised` for 8 s, until that agent was back. The manual
said that a job is `running` from when its start is ordered.

Once, on an early build, a workflow that had run for two minutes outlived ten minutes with no scheduler, and completed.

## The repeat, after the last fixes

A second model, which wrote none of Tutti's code or of the first check, ran the same drivers and rules unchanged. It made two runs,
at load averages of up to 59 on 32 cores. **Both passed.** The two commits differ only in documents.

| Promise | Checks at 2ab7571, seed 1 | Checks at 8e55516, seed 2 | Failed |
| --- | --- | --- | --- |
| 1 | 18,314 | 17,132 | 0 |
| 2 | 250,254 | 251,866 | 0 |
| 3 | 545,920 | 544,843 | 0 |
| 4 | 14,207 | 14,533 | 0 |
| 5 | 573,694 | 562,855 | 0 |
| Appointments | 77,557 | 77,114 | 0 |
| The manual | 60,322 | 59,152 | 0 |

**The open case was provoked directly,** since random faults rarely hit it. One cluster's replicas were killed 0.4 s before T, and
its agent as soon as both scripts ran. Then the replicas came back. `show`, `queue` and a repeated `submit` were polled.

| Commit | The agent | Answers | `promised` over 5 s after T | What was seen |
| --- | --- | --- | --- | --- |
| 863fcce | back after 12 s | 417 | 114 | `promised` until it was back |
| 2ab7571 | back after 12 s | 306 | 0 | refused from 4 s after T, then `running` |
| 2ab7571 | stays away | 744 | 0 | refused from 4 s; both scripts dead at 20 s; `waiting` from 26 s |

The price is that one such workflow makes the whole of `tutti queue` refuse, here for 22 s. For the first 4 s it is still shown as
`promised` while its scripts run. The manual denied that, and now says it.

**Tests changed since 863fcce were read.** The audit and the explorer did not change, nor any fault test's limit, timing or seed.

- One check was lost. The test that a hold is not given up when that helps nobody was rewritten for the new rule on spare nodes.
  With that guard deleted, the child's tests, the scenarios, the fairness tests and the explorer's tests all still passed. A new
  test fails without it, and is in 67f73dc.
- "Failed at launch" now expects a requeue if the partner never started. The rule changed, and the old input is still tested.
- The transcripts that gained `doubt` are still compared exactly.
- The two new tests of a leader's handover fail when their fixes are taken out. One allows 0.5 s around T, as older tests do,
  and without the fix it misses by 80 s.

Sentences on failed pieces, clock steps, handover and the model's limits were also corrected. The black-box runs do not aim at a
leader that alone loses a link, or at a partner lost just before the parent. Those fixes rest on Tutti's own tests.

## Wrong guesses, and limits

- A workflow that stayed at its late T while small jobs started looked like a bug. It needed 64 nodes at once, and backfill was right.
- Two rules were widened after they failed, to what `docs/promises.md` allows. A job may seem to run for 3 s after its cluster's
  whole scheduler returns. A cancelled workflow's piece has 30 s from when its cluster can be told, though it is shown as
  `cancelled` at once.
- At a load average of 340, 43 of 20,271 answers took over 2 s, all within 1.3 s of one paused leader. A cluster without a fault
  stalled too, so the machine is the likely cause. The rule was left as it was.
- Everything ran on one crowded machine. Killing a process drops no unsynced write, so only the simulator tested `fsync`.
- Reserved starts cannot be seen from outside, so most of promise 4 rests on Tutti's own audit.
- The changes to the audit, the explorer, the scenarios and the end-to-end tests were read for weakened checks. Two audit rules were
  loosened and put back within minutes. None stayed weaker.

## The check of arrays, steps, upkeep and Slurm's commands

A third model, which had written none of Tutti, ran the first check's rules unchanged and added its own. It then fixed what it
found, and those fixes were [read afterwards](#a-second-reading-and-the-last-repeat).

| Promise | Checked as |
| --- | --- |
| Arrays | One key makes one whole array. Each task is told its index, and runs once in an attempt. Live tasks never pass the throttle. |
| Dependencies | No start before the last process of every predecessor is dead, on any scheduler. A job that is let down is cancelled, and every other one runs. |
| Hold, priority, `no_requeue` | No start between an answered hold and the release. An order worked out by hand, through four lost leaders. At most one attempt. |
| Drains and windows | No start on a drained node, or with a limit that reaches into a window. A job that runs into one was reported. |
| Limits | No listing has over `max_jobs`, a refusal makes no job, and a burst keeps to `max_rate`. |
| History | No job is absent from both queue and history. Finished stays finished. Node-hours agree with what scripts saw, and `usage` with `history`. |
| Slurm's commands | `squeue`, `sacct` and `sinfo` are whole, or fail within 10 s and print nothing. A repeated `sbatch` makes one job. `scancel` sticks. |
| Steps and hetjobs | No rank starts twice. Tasks die with their script, and never meet the next job. A hetjob's script runs once. |
| Operations | A revoked credential is never served, even by a wiped replica. A rolling restart and growth requeue nothing. A restore has each job as the manual says. |

Four sites ran for 130 s each, under the command line, Slurm's commands and plain HTTPS. Scripts and tasks wrote down their own
nodes, heartbeats and ends. One site lost a replica at a time, and grew. One lost whole groups, and then its power. One lost
agents, nodes and watchdogs, with clocks 300 s off. One had outages of 27 s. Each was backed up under load, and restored.

**The checker can fail.** It caught all of 21 forged records. It also caught each of three bugs planted in one build: a throttle
forgotten at failover (53 times), drained nodes given out (103), and dependents that do not wait for a dying workflow (5).

| | What happened | Cause, and fix |
| --- | --- | --- |
| Promise 2 | With no fault at all, the next job started on a script's second node while the script ran out its 5 s of grace. The first release does this too. | Each agent's nodes were freed as that agent became empty. They now wait for the script. |
| Promise 2 | The same after that fix, when a cancel came during the launch. | The fix kept only nodes that had started. |
| Promise 5 | A hetjob whose script had exited with 0 ended as `timeout`. | The parent was paused until an idle piece reached its limit. An idle piece's later end no longer counts. |
| Promise 2 | A completed script ran again. This was found by reading, as the last one's kin, and then provoked. | An idle node's later loss was reported first. |
| Hetjobs | One was requeued without a fault, for an order that "came too late". | Its port was taken, and the share was swapped for itself for 4 s. It is now requeued at once, with the cause. |
| Windows | A job ran 0.7 s into a window, and had not been reported. | Jobs that were being stopped were left out. |
| `sinfo` | A drained node that was switched off was `down`, so `-t drain` missed it. | It had its own rule for states. It now shares that of `tutti nodes`, which agrees with Slurm's. |

Keeping a script's nodes until it is surely dead would let one dead machine hold a wide job's nodes to its limit, with no way out.
So they are freed once the job is stopped and the script's agent has been silent for 30 s, and the manual says so. A hetjob's other
pieces are still freed without waiting for its script's grace.

The last two runs include the first check's, at load averages of up to 64 on 32 cores. Beside that, each had about 230 faults, 11,000
jobs, 11,500 real processes and 3,000 submissions whose answers were lost.

| Promise | Checks at 119c812, seed 1 | Checks at a711e22, seed 2 | Failed |
| --- | --- | --- | --- |
| 1 | 21,125 | 20,342 | 0 |
| 2 | 256,150 | 260,531 | 0 |
| 3 | 582,765 | 585,092 | 0 |
| 4 | 14,287 | 14,365 | 0 |
| 5 | 2,688,322 | 2,792,448 | 0 |
| Appointments | 77,281 | 77,407 | 0 |
| Arrays | 12,341 | 13,175 | 0 |
| Dependencies | 4,863 | 5,005 | 0 |
| Hold and release | 557 | 497 | 0 |
| `no_requeue` | 1,620 | 1,922 | 1, with seed 2 |
| Drains and windows | 4,035 | 4,540 | 0 |
| Limits | 2,379 | 2,450 | 0 |
| History | 639,707 | 666,895 | 0 |
| Slurm's commands | 373,868 | 394,316 | 0 |
| Steps and hetjobs | 21,728 | 22,192 | 0 |
| Revocation, growth and restore | 39,281 | 40,235 | 0 |

The one failure is a `no_requeue` hetjob whose port was taken. The manual allowed that, and the rule was meant to, but looked for the
cause in the wrong field. The same record passes the corrected rule. It was still a weakness: such a job could fail with no fault at all.

Two more of the new rules were wrong, and were corrected after they failed. One took the driver's own late release for a release that had
been ignored. The other charged a hetjob for a piece that never started.

**Changed tests were read.** For plain jobs the audit and the explorer are as strict as in the first release, and the fixed seeds play
the same workloads. Three rules are loose for the new features:

- A `no_requeue` job may be `failed` at any time after an agent or node fault on its clusters, even if it never left the queue. The
  record does not show ordered starts, so the audit cannot tell. The case that prompted the change, a partial start, is sound.
- "Planned although held" now needs one hold to stand for as long as the news may take. The old rule was wrong about a release and
  a second hold in that time. The rule that no held job starts did not change.
- Held, dependent and throttled jobs are exempt from the rule against being overtaken.

Not checked from outside: separate machines, lost unsynced writes, the page, metrics, MPI, overload, and revoking a process.

## A second reading, and the last repeat

A fourth model, which had written none of Tutti or its tests, read the last fixes and every test that had been changed. Each fault
below was found by reading, and shown by a test that failed before its fix. Those fixes have had no other reader.

| | What happened | Cause, and fix |
| --- | --- | --- |
| Promise 5 | A workflow ended as `completed` although a piece had failed. | An earlier fix lets a lost piece turn out to have completed. The parent still took the final state from the piece that it had first blamed. |
| Promises 2 and 5 | A hetjob whose script had completed still timed out or ran again, in two of four real runs, if piece 0 had two agents. A failed workflow could run again likewise. | Pieces were compared by when their last node was empty. They now report when the script ended. |
| Promise 2 | A node that was kept for a script was freed although its agent still had tasks there. | It had been written off in silence, and its agent's later word was ignored. It now waits for that word. |
| Promise 1 | A child's change of leader could add 20 s to a hold whose partner was lost, if the parent was then lost too. | Since holds keep a deadline through a new session, the parent took any deadline as enough. It now sends an earlier one. |
| Restore | After an older backup and then a newer one, ids went from 2,284,461,001 back to 1,227,995,001. | The older backup jumps further. The folder now records the last jump. Adding up all earlier jumps needs no counters, but would double the ids at each restore. |

Keeping a script's nodes delays no ordinary end, since the script is then the first to go. In 20,000 seeds of the fleet's random
faults, which include scripts and changes of leader, every node was free in the end.

One weakness of hetjobs is a limit, and the manual has it. Their other pieces are freed during the script's grace, but no two
jobs' processes meet: a script that kept calling `srun` in its grace started nothing. One with `no_requeue` also still failed if its
port was taken, until [the node came to pick it](steps.md#ports).

| Changed test or rule | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| The check's rule on releases | Yes: it counted a release that was sent after the observation | Yes |
| Its rule on a hetjob's node-hours | Yes | No: one piece that did not start excused all earlier attempts. It now excuses only its own |
| Its excuse for a taken port | Yes | It took Tutti's word. The piece that is named must now have run no task |
| Two tests of a lone piece, which now wait for go | Yes: named nodes are not yet go | Yes |
| The swap after go, which now drains its spare | Yes: it assumed an order of agents | Yes. But neither made sure of go, which it and one more test now do |
| `sacct`'s node | Yes, for the same reason | Yes: it must be the node that the job wrote down |
| A script's exact environment | Outdated by `SLURM_*` | Yes: another test has the exact list of those |
| An unconfirmed start | It demanded `running`, which could be false | Stricter |
| The child tests' parent, which now ends doubts | Yes: the real one does | Yes, and a new test has one that does not |
| Hung mocks, the page's token, the simulated client's refusals, a stranded leader in the explorer | Races, or outdated, or only an addition | Yes |

The 16 stored records of the check pass its two tightened rules.

**Two loose rules of the audit were tightened.** A `no_requeue` job may now fail only near its run or its promised start. An ordinary
one with no run is still excused by any silent agent unless it was held, since the record does not show ordered starts. A job that was
held, dependent or throttled may not be passed once it is surely in the queue. Eight new forged records passed the old rules and fail
these. The explorer passed 18,000 new seeds with them.

**The whole check was then repeated** on four new seeds, each run once, at load averages of up to 71 on 32 cores. Each had about 220
faults, 11,000 jobs and 11,000 real processes beside the first check's. The last is after the last fix, to a late stand-by. That fix
and two others from the runs on separate machines were read, and no fault was found. Nor was one in the rule that those runs
corrected, which lets a task outlive its script only while no word can pass between their machines.

| Promise | c635c41, seed 61 | c635c41, seed 62 | 74fa729, seed 63 | f526daa, seed 64 | Failed |
| --- | --- | --- | --- | --- | --- |
| 1 | 19,827 | 18,572 | 18,980 | 19,896 | 0 |
| 2 | 260,941 | 250,128 | 247,353 | 256,586 | 0 |
| 3 | 581,460 | 580,780 | 581,916 | 581,627 | 0 |
| 4 | 14,975 | 16,122 | 15,145 | 14,481 | 0 |
| 5 | 2,518,584 | 2,748,013 | 2,834,228 | 2,595,500 | 0 |
| Appointments | 77,955 | 77,184 | 77,413 | 77,372 | 0 |
| Arrays, dependencies, holds, `no_requeue` | 17,629 | 18,339 | 19,586 | 18,808 | 0 |
| Drains and windows | 3,693 | 3,539 | 4,122 | 3,435 | 0 |
| Limits | 2,423 | 2,554 | 2,612 | 2,370 | 1, with seed 61 |
| History | 578,386 | 683,084 | 609,809 | 563,184 | 0 |
| Slurm's commands | 325,301 | 351,988 | 433,891 | 357,695 | 0 |
| Steps and hetjobs | 19,885 | 21,959 | 22,534 | 21,310 | 0 |
| Revocation, growth and restore | 38,054 | 40,243 | 40,729 | 39,350 | 0 |

**Seed 61 did not pass.** A submission over plain HTTPS had no answer, and its repeat was rightly refused for `max_jobs`. The first try
had been held by a cut. It arrived 18 s later, when there was room, and made the jobs. No server can tell a late copy from a new try, and
refusing the key for good would stop an honest later one. The Go client already called that outcome unknown, but the API's page did not, and
now does. The rule had demanded that a refused key never has a job. It now allows one that was made after the refusal, if an earlier
try had no answer. It still catches three forgeries of that record, and two other readers checked the change. Seeds 62 to 64 used it.

## On separate machines

A fifth model, which had written none of Tutti, ran the third check's users and rules on seven virtual machines of 2 cores: three with one
replica of every group, three for 37 agents, and one for clients. Neighbouring agents were on different machines, so steps and hetjobs
crossed the network. Scripts wrote down their own times, which were put on the client's clock afterwards. A power loss dropped unsynced writes.

Plan A has power losses, partitions and pauses. Plan B has clocks an hour off, a 40 ms round trip, slow disks, a leader cut from its agents, a
rolling restart with growth, and a destroyed machine. Each ran twice, with the same seed and timetable.

| Plan | Commit | Jobs | Steps and hetjobs across machines | Checks | Failed |
| --- | --- | --- | --- | --- | --- |
| A | 5019918 | 5,864 | 260 and 69 | 1,350,538 | 0 |
| B | 525ad1f | 6,938 | 375 and 110 | 1,652,856 | 4: node-hours, two lost starts, and one of the rule below |
| A | c635c41 | 5,836 | 256 and 79 | 1,117,847 | 2, both of the rule below |
| B | c635c41 | 6,995 | 326 and 118 | 1,493,075 | 1: a job that failed for no fault of its own |
| B | 2fe51cf | 6,903 | not counted | 1,693,317 | 2: one lost start, as under "Appointments" below |
| B | 7d8475a | not counted | not counted | 1,673,708 | 1: a cancelled workflow charged 7 node-seconds for 49 |

**So plan B has not passed.** No run lost a job, shared a node or started a piece late.

| | What happened | Cause, and fix |
| --- | --- | --- |
| Steps | A cut of 190 s between a job's nodes killed a hetjob's step, although the manual allowed 5 minutes. | Go's keepalive gives up after 150 s. Both ends now outlast 5 minutes, and the fixed build's step, run beside the old through the same cut, succeeded. A dial also gave up after 127 s, or at once on "no route to host". Only a unit test covers that. |
| Node-hours | A workflow was charged 12 node-seconds for 25, when one agent's disk was slow. | The parent's archive had its own sum, which ignored what the agents had measured. |
| A wrong end | A job was `failed`, with "the script's launcher died", after its order came 3.99 s into a window of 4. | A node without the script closed its pipe before it could say that it was too late: `cmp.Or` evaluates every argument. A test shows the same silence before the fix. |
| Appointments | A leader that was cut only from its agents cost two starts in the 5 s before it handed over. Both jobs ran later. | Followers [now carry its messages](detours.md). |
| Steps | A job timed out although its tasks had ended, 5 s after a cut of 28 s had healed. | TCP's ever slower retries. They are [now kept short](steps.md#after-a-cut), from Linux 6.15. |
| Arrays | A task started 3 s after its array was held. It had been starting, and was requeued. | A hold passed over tasks that had begun. It [now reaches them](waiting-outside-the-queue.md#a-hold-that-comes-too-late-for-an-attempt). |

**One rule was replaced, in two steps.** "Tasks die within 7 s of their script" failed when the task's machine was cut off, and again when the
script's was. No word could pass, and they died at their limit or within 1 s of the heal. Across such a cut the 7 s now count from the heal.
The fourth model reviewed that rule and the first two fixes.

**A wrong guess.** Three jobs that were meant to show the long cut rode it out on the old build too. Each seems to have had all its nodes on one machine.

The restart and the replacement followed `docs/changing.md`, which did not say where the new machine's credential goes. Not checked here: systemd and
the package, a restore, a real reboot (the kernels stayed up through a power loss), a paused agent's machine, and more than about 20 jobs a second.

**An undercharge.** Workflow 1256000, of 1 + 6 nodes, was cancelled 2 s after T, while an agent with a slow disk had not reported
its start. A piece counted as started only once all of its nodes had said so, and one that never did was charged nothing. That [is fixed](charging.md).

## The last repeat on one machine

Two more fixes followed, which `rare-seeds.md` describes. Seed 65 at 7d8475a failed 61 checks about one job: its rerun after a restore had
the same process id, so two tasks wrote to one of the checker's files. We added the time to those files' names. A second reader confirmed
the cause, and ran seed 65 at f5f2b24. The new names crashed the checker's reader, so that run's records were judged through links with names
of the old shape, with no rule changed: 5,723,974 checks over 212 faults and 11,080 jobs, and none failed. f5f2b24 has not been run on separate machines.

## A second reading of the third version

A model that had written none of it read the product's changes from 6c676a5 to daa85cd, and every test or rule that they had changed
outside `check/`. These verdicts are model-made.

| What changed | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| e2e's test of whether a process lives | Yes. A command line is also empty during `exec` | Stricter wherever a death is awaited: it now waits for the zombie |
| Starts after a blind boot are held against the site's clock | Yes. The site cannot know the true time | Not quite. Pieces could start apart, each on time by its own cluster's clock, and skews that had ended before the cut widened the bound. Both now fail |
| A lost agent's charge may stop up to 90 s early | Yes. A paused leader charged for its pause | Stricter on overcharges. Few of the explorer's jobs last 90 s, so only unit tests hold the lower bound after a death. A death before the run began also excused it, and no longer does |
| The simulator sees the messages inside a detour | Nothing to see before | Yes. Without it, a fault that loses one step would miss the copies |
| A hold on an array covers later attempts | It stated the old behaviour | Stricter |
| Slurm's listings are tested with `Details` in place of `Get` | The call changed | Yes: the same lines are expected |

**Found.** The version could not be [mixed with the second](upgrading.md), as the manual would have allowed. And the bound of 30 s on an unconfirmed start
held only for an agent that fell silent. One that stayed in touch with a hung disk kept the workflow from its next attempt, and
every listing refused, for as long as that lasted.

**A wrong fix.** The first for that trusted an agent's session. A leader that woke from a pause had yet to end it, and so ran a completed
workflow again in seeds 92002315 and 92004669. It now waits for a report that was sent after the share was surely dead.

**Left.** An explorer built with only power cuts and wrong wall clocks in its roughest seeds had one other failure in 6,000. A replica
that booted an hour fast led, and started jobs by that guess. A workflow with a fixed start was promised a time after their limits, and was still waiting for it, as
promised, when the explorer gave up 11 minutes later.

## A second reading of the late changes

Another model, which had written none of it, read `Details` and the small Slurm program, the changes to retries, listings and elections,
and the overlap of an agreement's steps. These verdicts are model-made. The work on retries and elections only added tests.

| What changed | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| The test that a started job's files have no patterns | The choice moved to the scheduler | Yes, with e2e's comparison of `Details` and `Get`. No test read paths from an old folder, and every fixture's now does |
| The audit drops a first decision whose hold was never saved | Yes. Nobody was told of it | Yes. Showing one fails, and a move is not excused |
| The model may lose a first decision | It could not happen before | Stricter: a shown start must survive a change of leader, and two switches break that |
| Seeds with bit 2048 cut a leader from its followers | No | **No.** That redrew seed 8019303, whose test then passed with [its fix](site-clock.md) taken out. A scenario now names the faults, and fails without the fix |
| Two tests of cut sockets skip for an account that may not filter one | Yes. They failed before trying anything | Yes as root, where nothing changed |

**Found.** One `Details` answer [could have 1 GiB](command-line-speed.md). We found no fault in the overlap, after going through which messages can
overtake which, and what each crash leaves behind. Of 24 benchmarks that we ran once, `BenchmarkCommit` crashed. CI now runs all but the largest.

**A wrong guess.** `Get` gives anyone the names of a started job's files, which looked like the leak that `scontrol` had. `tutti output` needs them.

## A second reading of the last fixes

A model that had written none of it read the product's changes from 694ebfe to 62d0f21, and the check's two changes after them. These
verdicts are model-made. An earlier reader's notes on that range were lost, so what is marked † is second-hand.

| What changed | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| The rule that a piece starts near T | Yes. Any freeze excused a late start, even the one that was meant to provoke it † | Stricter. Only a freeze that may have landed after T − 0.1 s does |
| That freeze lasts from T − 0.3 s to T + 5.7 s | It began too late for the new rule | Yes. It contains the old one |
| Plans, shares, details, nodes and dependent submissions are timed | They were left out | Stricter |
| A job that had finished is the same after a restore | Yes. A cancelled job has no exit code until its script dies | It now allows an exit code of 0, but only for a job that was being stopped. Stricter on the charge |
| A test of history † | | No, and b4b109e made it so again |
| Three replica tests start from `patient(t)`, and a test of admission calls `Narrow()` † | | Accepted |

**Found.** A slow estimate could reach a later session with the parent †, which 68675b4 fixed. And a new leader that awaits a lost agent
still holds up plans and listings of nodes for 1.5 s, although the changelog spoke of any estimate. We found no other fault.

**Tests without their fixes.** We took out 23 fixes or parts of fixes, one at a time, and the unit tests missed five. Two now have tests: that
a long queue's new leader calls no unheard node down, and that a restore counts once. The other three are in the count of restarts: the
figure that a node standing by is given, a silent agent's share that was never ordered to start, and a guard that may be redundant.

**Left: the freeze is often too slow.** The check stops watchdogs only after it has searched all processes, and a freeze that takes over
0.15 s is an excuse again. In one run of `lone` that was so of four freezes in eight, and one lone piece was checked. On four busy cores it was so
of all, under the old timing and the new, and neither run made a lone piece. A build with no deadline for starts passed the rule about T there.

Both of those runs on four cores failed. The old timing's had late answers, and two jobs that timed out were charged 0.4 and 0.6 node-seconds over
the bound. The broken build's had one script killed without its grace. We did not trace these.

## A second reading of the rules about charges

Another model that had written none of it read 59638c1, 9fb856a and 5d0fb72 against the manual of 62d0f21. It judged two failed records, with 11,039 jobs,
by the old rules and the new, and compared each job's least charge. These verdicts are model-made.

| What changed | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| An agent tells of an end only once its own tasks are dead | Yes. That agent was wiped before any scheduler could hear it | Yes. Only that job's bound moved |
| A task that is frozen past its limit may be given up | Yes, by the promises and the rules for charges. One line of `jobs.md` said otherwise, and was corrected | **Not at first.** It also excused an agent that woke and reported, so two bounds of over 50 node-seconds fell to about 0. Both jobs were rightly charged. The reader tightened it: the job must have been given up during the freeze |
| An end that no scheduler heard | Taken back | The old record fails again, on that job alone |

We found no new fault in [the charge across a reboot](charging.md#a-script-that-ends-just-before-a-power-cut). A test now gives the fleet a negative start
in 16 cases, and each is charged once and in full. That holds only if the attempt has not been given up for dead. A start that is first heard after a reboot
is still a guess: a job's is shown too late, and a piece's usually at T. The test uses stand-ins for the watchdog and the reboot.

## A second reading of the late appointments

A third model that had written none of it read [the fixes](late-appointments.md) at 250b366, and the rule that 406598d changed. These verdicts are model-made.
It found no fault in the dropped move or the `unknown` state. It proved four faults with unit tests, and offered a cure for each:

- A workflow was shown as `running` when its only piece that may have run was dead, even before T.
- After a blip of a script's agent, the plan kept its nodes for the full 30 s, and a narrow job passed a wide one.
- A new leader promised a long-silent agent's nodes again, for 10 s.
- If one agent returned in the step that gave up on another, the plan expected the wrong class of nodes back.

The old rule was wrong about the start that lacked GPU nodes: half were cut off, and promise 2 kept the rest. The new one was **not quite as strict**. It also
excused a start that was given up early, although the agents were back before T. The reader offered to limit it to losses at T, which leaves that record's verdict as it is.

## A second reading of the spares for a short hold

A fourth model that had written none of it read b4d78ed, and the rule that 821011c changed. These verdicts are model-made. It proved one fault, and offered a cure:
with three or more lots, a short hold could keep more spares than it lacked, so a job waited beside idle nodes. In 1,500 random runs of one cluster's scheduler, with moves,
windows, drains, failures and new leaders, nothing panicked, hung or left a reservation behind. Those runs had no growth, no real parent and no load. A job with a higher
admin priority got the spares at once. With the cure, 14 runs still kept one or two spares too many until the next pass. All of those used admin priorities.

The old rule about a cancelled job was wrong. Its script was frozen until 12 s past its limit and grace. The manual gives such an attempt up, and charges it until it was
last known to be alive, but the rule asked for an event that this job's history never got. The new one excuses only a job that was cancelled before its limit and grace ran out,
on an agent that was frozen from then until 5 s later. The record fails by the old rule and passes by the new, and no other verdict differs.
