# Interactive jobs

## The problem

There was no `salloc`, and no `srun` outside a job. [Visits](looking-inside.md) already gave a terminal inside a running job. What was missing was a job that ends when its user leaves or vanishes, and not when a leader changes.

## Who notices that the user has gone

Only the last was built. The rest is argument.

| Option | Cost |
| --- | --- |
| The client renews a lease at the scheduler | A new timer in the child, the parent, the bridge and a host, each of which must start afresh after a failover. It alone would also drop a job whose user vanished while it waited |
| The watchdog ends a job that has no visitor | A field in every layer and across sites, and a new state in the watchdog |
| **The script waits on a named pipe, which a visit keeps open** | No scheduler or node knows of it, so it works wherever `exec` does. A job whose user vanished while it waited idles its nodes for 30 s, at that user's cost |

The command is a second visit. One visit could have done both through a wrapping shell, but that shell would share the terminal's Ctrl-C and Ctrl-Z.

`salloc` runs its command on the first node, where Slurm's default is the login node. Its variables, `srun` and `mpirun` are then the job's own, with nothing to imitate.

A workflow's other pieces become services that sleep. They end with the shell by the rule that services have already.

## What went wrong

The first version took the exit code of the visit's `cat` as word that the job had heard its user's. The job often ends first and kills `cat`, so a command that had succeeded returned 1.
The command's own code is now always returned, and the scheduler is asked for a cause only after a signal or a lost stream.

A user who was stopped with SIGSTOP lost the nodes after 34 s, in one run: 4 s of silence, and the tether's 30 s of patience.

## What a second reader found

A model that had not written the code typed the same lines into Tutti and a real Slurm, as an account that is not root.

- `srun model &` read its terminal and was stopped, which would have failed its job. It now waits for the foreground.
- SIGUSR1 was dropped, `-D sub` led to `sub/sub`, and `--pty` lost `--export`.
- `--immediate` took a prolog for busy nodes, and `salloc` lacked it.

Slurm sends the tasks SIGINT at the second Ctrl-C, and shows what they then write. Tutti at first closed the visit, and an `srun` typed in a job's shell stopped at the first.
Both now count by one type. Slurm kills the tasks straight afterwards, where Tutti gives its usual SIGTERM and grace. In a script, with no terminal, one SIGINT is still enough, as scripts of the last release expect.

Letting `srun` run in the background wrapped its input, after which it no longer looked like a terminal, and each resize sent 80 by 24. `TestAShellInAJobHasAWindowAndHeedsControlC` caught that. Only the copy that is read is wrapped now.
