# A second reading of changed tests and judges, and a check of MPI jobs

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
