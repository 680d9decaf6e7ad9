# Second readings of changed tests and judges, and a check of MPI jobs

The reader was a model that wrote none of the code, tests or rules below. It read every test that had changed or gone since 37c61f1, and every change to
the rules of the audit, the explorer, the outside check and `docs/promises.md`. It asked of each whether the old one had become wrong, and whether the
new one is as strict. Rules and tests that are wholly new were read only where a changed one leans on them.

## Changes that stand

| Change | Why the old one was wrong |
| --- | --- |
| An abandoned tentative hold lasts 25 s, not 8 | A promise now rests on a saved hold, which must last as long as the link's lease. That is within promise 1's 30 s |
| A hold is answered at once, and called lasting after the disk; two writes, not three; the model's new assertion | The proof of saving moved to the report. Tests, planted bugs and the model all catch a promise on an unsaved hold |
| `unknown` in place of a refusal or of `running`, in seven tests | Each now demands a state, where it took any error or a guess |
| Silence frees nothing *within the node timeout*; a run ends at that timeout; ten minutes without agents are also without the parent | The old tests asserted that silence never ends a job |
| A 5 s workflow with a silent agent is `unknown` at 30 s; a piece counts as dead by then only once it is abandoned | It may have completed, and must then not run again |
| A job that is too wide keeps its nodes, and a waiting part reserves at its joint start, in four tests | The old ones asserted the faults of order |
| An array's tasks are crossed off in 4 ms, not at once | The bound still fails if they go one at a time |
| The fence test times both sides of its SIGCONT; the wiped agent's watchdog lives | The first versions measured the test's own delay, and played another fault |
| A pass's tests moved to the planner | They keep their assertions, and now compare the nodes too |
| The outside check's tests of write-offs and of late news are gone | They asserted excuses that no longer exist |
| The judges allow a requeue after the node timeout, 1 s after a machine wakes, frozen time, a script's other nodes being freed, and a start made needless by late word | These are the settled readings |
| A sample that is marked partial may leave out a job that is due | Jobs that wait while they could start are now found from outside |
| Slurm's ranges, lists and GPU options, new variables, forecast columns | They follow new features, and none is a fault test |

## Changes that were too loose

Each is now tighter. The audit's have tests that fail under the looser rule.

| It allowed | Now |
| --- | --- |
| Any job to be lost in an outage of ten minutes, or to a moment's silence beside one of two | Only a workflow, and only a silence of the whole node timeout |
| A job that had not run to be overtaken for 15 minutes after any failover or failed node. It had been 30 s | 30 s again, and the node timeout more only after a silence |
| The old holds of an interrupted move to stay until the old T | 30 s after the workflow has started |
| A near T to be missed after any failover since its move | Only after one in the 7 s before it |
| Any row to be left in any group, once one machine was gone for good | Only in that machine's cluster, and the parent's records of losses |
| No test that a guessed clock gives up no job early | A cut of 115 s must cost nothing |
| Any number of writes of the vigil's row | One in 2.5 s |
| Ten minutes for each test of `launch`, for a benchmark's sake | Two again |
| The bench's test of dead machines 6 s more, after it had failed | Its first times. Its job had started at once, but on the other machine, as in 3 of 10 trials |

One looseness is older, and is left. The outside check takes a hetjob to have used every agent of its clusters, since its other group leaves no script's
note. So any machine's death there excuses its requeue. The trial below judged that by the job's own nodes.

## A later reading: bookings, the bridge, and work in slices

Another model, which had written none of it, read every change since be0a0df to a judge, a fault test or a promise. `docs/promises.md` had not changed.

| Change that stands | Why the old one was wrong, and what still fails |
| --- | --- |
| A change of alternative is judged by the T that comes with it | The note of the change has no T, and was taken for a lost one. A later T, or none within half a second, still fails |
| A job with `no_requeue` that left no note may fail at the node timeout | It was sent to a machine that had just frozen. It must have been `unknown` from then, and must end at that timeout |
| A freeze sweeps twice | One sweep missed a script that was being started, so the record told of a fault that had not been made. See below |
| A receipt may wait in Slurm while its bridge is away | It holds no node. With the bridge in reach it must go within 30 s |
| A refused booking may be `failed` in the history | A retry must find the refusal. It may have no run, and no promise that anyone was told of |
| A part from an unsaved submission must be a true account of some workflow | Any such part had passed unchecked, and a rival's was blamed on the wrong job |
| The check's MPI rank dies with its task, and rests before `MPI_Finalize` | The rank had no note of its own, and its time was taken for an overcharge. The hang also comes under Slurm's `srun` |
| The audit works out each run's end once; planted bugs follow renames | They judge the same |

| It allowed | Now |
| --- | --- |
| A booking to be missed for a drain that was asked for *after* its start | Only for one that was asked for by then |
| A booking to fail as if refused, when its first try had no answer and a retry was granted | Only if no try was granted |
| Two minutes for a start in the tests of reach, which pass with one | One again |

Two excuses are wide, and are left. Any drain on a booking's cluster excuses its miss, however many nodes remain. And a fault of Slurm's controller excuses all that
befalls one of Slurm's own jobs, but those run for at most 8 s, and a crash forgets the last 6.

The record behind the second sweep shows a limit. A watchdog was stopped while its script ran on and ended. The agent woke first, and for 80 ms the job was shown
as `running`, 8 s after its end. An agent cannot tell a stopped watchdog from one with no news.

### Bugs in the product

The explorer's sites never fill a batch, so none of its seeds had met the work that is done in slices. It now also runs on a build whose slices are one step each.

| Bug | Found by | Cure |
| --- | --- | --- |
| With a trial of priority in the background, a lower job took nodes that the yielding hold was about to leave to a higher one. That then waited 40 minutes on an empty cluster | Reading | Starts wait for one verdict. To wait for every trial would starve them, since each pass opens one |
| A leader woke from a pause, left most runs' reviews for later batches, and meanwhile called them `running` | Seed 700975 in slices of one, and then 2,000 jobs in the usual ones | A silence shows at once, and the review only names the nodes |
| A booking that another overlapped for a moment kept only the least that was free at any time, which was nothing. Later holds took its start | Seed 1060880 in slices of one | It keeps what is free at each time. The first cure overbooked, and the audit's planner then disagreed (seed 3159271). Dropping the late booking at its start would have left its 2 s of arming |
| One push closed two circles of workflows, and only the first was broken. Joint starts then swung ten times a second for days | Seed 7866, which took minutes and passed | Every circle is broken |
| A group that dropped a guessed time for a mate's kept the mate's old date, so a fence could lift early | Reading | See [the site's clock](site-clock.md) |

On 2df58ee, 9,983 new seeds passed, and 2 of 2,505 with Slurm failed. In the first, 911041, the rule was wrong. A pilot's job was still there 5.4 s after its piece had completed, with the bridge paused. It
was waiting the 6 s in which Slurm saves its receipt, and the rule, which is older than receipts, allowed 5. Leaving sooner would risk a second run. The rule now adds those 6 s
for a piece that came to its own end. A workflow with no such piece gets no more than before. A reader who had not written the change agreed, and had the 6 s stated in the rule, not taken from the product.

The second, 911637, still fails. A bridge was down from 92 to 133 s, and cut off from the parent from 111 to 158 s. The rule looked for holds 30 s after the cut began, which was 8 s
after the bridge's return. Promise 1 allows 30 s from the return, and the hold ended after 24. The rule should count from the later of the two, and has not been changed.

Seed 3160228 fails too, as it did at 8dfc0e6. A cancelled job's silent machine was charged up to its last word, and a pass ran 0.1 s before its report put that right.
That is as designed, but the audit's least usage does not allow for it. That rule has not been changed either.

### Planted bugs

All 48 were run on 8dfc0e6, each from the first seed that has the faults it needs. The explorer caught 44, on seeds that pass without the bug. It now catches the other four too.

| Missed | Why | Now |
| --- | --- | --- |
| Backfill ignores reservations | The line that it edited was no longer used by passes. A check that the text still fits cannot tell that | Planted where passes reserve: seed 14 |
| Clusters keep the old priority | It changed only holds, which no sampled pass lists, and no other test failed either. Changes of priority in long queues did not help | A scenario tests holds. The bug is planted in waiting parts: seed 254 |
| A booking that waits is not saved | It needs a cluster's change of leader in the last seconds of a long outage of the parent | That fault is aimed: seed 4433 |
| A move keeps no old room | An outage must fall in a few milliseconds of a move, and end long before the old start. On one cluster the requeued part keeps the room anyway | Such moves are drawn: seed 9227, the only one of 226 |

"A short booking keeps nothing" had been taken off the list as uncaught after 400 seeds. Seed 6012 catches it, so it is back.

## MPI jobs under faults

The site had two clusters of eight nodes on one host, an agent for each node, three replicas of each scheduler and a node timeout of 10 s. It was kept
full of MPICH and Open MPI jobs, half of them hetjobs. Each rank left a daemon behind, and a client kept changing the limits of recent jobs.

| Promise | How it was judged |
| --- | --- |
| One world, numbered and placed as in Slurm, with each task's own GPUs | Every rank's size, node, GPUs and sum of six allreduces, in lost attempts too |
| A lost machine means a rerun, and nothing else does | Every job must complete with all its ranks, and each rerun needs a fault on one of its own nodes |
| Nothing outlives its job; no node has two jobs, and no job two attempts | The daemons' ticks, ten a second |
| The submitter's umask | The script's own, and its files' modes |
| A limit that was acknowledged holds, and one that was refused does not | The final limit, and the end time that the script was told |

| Run | Faults | Jobs | Reruns | Limits changed | Breaches |
| --- | --- | --- | --- | --- | --- |
| 1 | 14 machines, 4 agents, 2 leaders | 99 | 14 | 141 | none |
| 2 | 13 agents, 9 leaders | 117 | 0 | 150 | none |
| 3 | 16 machines, 4 agents, 6 leaders | 102 | 16 | 143 | none |
| 4 | 13 machines, 2 agents, 1 leader | 102 | 13 | 162 | none |

A machine was killed at once, stopped for 3 or 13 s and then killed, or shut down. Its kernel was the host's, so its connections were reset in the end.
In another job, eight signals and one `--signal` each reached each task once, while a leader or an agent was killed during each of the eight.

Two ways of standing between `srun` and an MPICH program do not work, and the manual had said that any would. Python's `subprocess` closes the PMI
descriptor, which fails loudly. `env -i` gives worlds of one, with exit code 0: nothing then tells the program, or Tutti, that it was meant to be wired up.
