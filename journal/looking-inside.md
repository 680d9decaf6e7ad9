# Looking inside a job

## The problem

`tutti output` needed a shared file system, and nothing could run a command in a job from outside. Both need a stream between a login node and a
compute node. It must stay out of Raft and the leaders' loops, outlive a change of leader, and later cross between sites.

## Which way the bytes go

Only the last was built. The rest is argument.

| Option | Needs | If a scheduler dies |
| --- | --- | --- |
| The visitor dials the node, as Slurm's `srun` does | a route and an open port on every node. A partner's user has neither | nothing happens |
| In the agent's session | nothing new | the bytes pass through the leader's loop, and through relays |
| Both ends dial one replica, which copies | only the routes that clients, agents and pilots have already | the shell dies with that replica |
| **The same, numbered from end to end** | the same, and 2 MB of buffer each way | the ends meet at another replica |

The node waits at every replica, and the visitor picks one, so they need no leader to meet again. With both ends choosing they could each have taken a different one.
SSH and yamux give streams and windows, but neither resumes on a new connection, which is the only hard part here.

The job's own scheduler checks the request, since a child forgets a workflow once it has ended, and its output is wanted after that. The check runs beside the loop, on an ordinary answer to `Get`.

## What runs on the node

A step's supervisor already passed on input, output and exit codes, and killed what its caller left. The watchdog now starts one for a visitor, so the
job's lease, fence and control group bind the command with no new rule. Only the terminal is new. A visitor's command gets half a second at the job's end and not the usual five, since a
shell ignores SIGTERM, and a forgotten one would have kept the nodes.

Files are read by a process with only the owner's rights, and only those that the scheduler named. On a Slurm cluster that runs on the bridge's machine, since a pilot is gone just when the last lines are wanted.

| Where `output` reads | Verdict |
| --- | --- |
| Always on the node | An array of 10,000 tasks would cost as many visits, and a finished job's output would need its node to be up |
| Here, if the file exists | With no shared folder, an old file with the same name is a wrong answer |
| **Here, if it exists and is no older than the run** | Five minutes are allowed for a file server's clock |

## Figures

One run each, on loopback, on a machine with a load of 32 on 32 cores.

| Measure | Result |
| --- | --- |
| `tutti exec ID -- true` | 37 to 45 ms |
| a key's echo, median and p99 | 1.1 and 2.8 ms |
| a command's output | 250 MB/s |
| `output` from the node, and from a local file | 130 and 530 MB/s |
| a command's input | 29 MB/s |

Input is slow because a supervisor takes 32 kB for each round trip. That is 0.7 MB/s at 45 ms, and was left, since large data belongs to `prepare`.

## What went wrong

The first version crashed at the end of any `output` that had read a file: a list was filtered in place, and then walked again. The package's own test did not call that far, and the version was on main for four minutes.

A model that had not written the code then ran 197 commands of an ordinary account's, each copying 3 MB, beside a reader that never read, while all nine replicas were killed in turn. No byte was wrong and none ran twice,
but four never began: a new leader has no session with the node yet, and drops the one message. The client now asks a second time, which is safe since nothing starts before the two ends have met.
