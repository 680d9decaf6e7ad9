# Running a command on every node

## The problem

Most batch scripts say `srun ./program`, and a script ran on its first node only. Tasks on the
other nodes must die with the job while their agent is paused, keep their node until they are
gone, run at most once through a failover, and send back output of any size without touching
Raft or a heartbeat. The options were weighed on paper. Only the chosen one was built.

## How a command reaches a node

| option | against it |
| --- | --- |
| through the scheduler, output and all | Output shares sessions with starts and leases. Each step needs a saved record to run only once, and stalls with the leader. |
| the scheduler starts each step, and tasks dial the caller | The same record. A share would have many watchdogs, and be handed from a timer to them in mid-run. |
| a port on each agent | A root process reads from the network, and a paused agent starts nothing. |
| ports derived from the run's secret | It needs no scheduler, but probes ports that may be a stranger's, and misses a swapped node. |
| a watchdog on every share from the start, above a listener with the owner's rights (chosen) | Two processes on each further agent, even for a script that runs no step. |

The chosen way adds nothing to the safety argument. A watchdog already enforces the window, lease
and limit without its agent, and says "empty" only when it has no children. Tasks are its
descendants. The scheduler passes the listeners' addresses to the script once, and saves
nothing: a new leader hears them in the inventories. "At most once" is one TCP connection
that is never retried after the launch is sent.

Each listener makes up its own key. The run's `TUTTI_RENDEZVOUS` would have saved a field, but
programs are told to show that word to whoever answers.

## Who is to blame for a dead task

When a node fails, or reaches the limit a moment before the script's node, its tasks die first.
If `srun` then returned, the script would fail, or go on if the task had caught SIGTERM and
exited with 0. That verdict could beat the node's failure to the scheduler, by any margin if the
node's agent is paused. So exit codes count only with a last word from the shepherd, and without
one the caller waits to be stopped.

The shepherd cannot go by its own SIGTERM, which Go may deliver after the task's exit. The
watchdog closes its socket before it signals anything, and the shepherd tries that socket after
its last task has gone.

## Taking turns

Always starting at the first node would be less code. But a loop of `srun -n1 ... &` counts on
steps spreading out and waiting. The script's watchdog keeps a count of CPUs for each node, which
a step holds for as long as its connection is open, so a killed caller needs no clearing up.

## Hetjobs

The first plan ran the script in every piece, with `srun --het-group` doing nothing in the wrong
ones. That repeats every `mv` and `rm`, and lets the line after an `srun` run before it. So the
script runs once, and the other pieces run the listener. To end them, a connection held from
piece 0 would have to guess whether silence is an end or a partition. The parent knows, and
releases them as completed.

## Ports

A hetjob's piece N first listened on `TUTTI_PORT` + N, which followed from the run's secret word, so nobody had to be told it. But
each listener on the node spoiled one start in 12,000. The fault checks met that with no fault injected, and a `no_requeue` job failed
for it. A plain workflow's script could find `TUTTI_PORT` taken just as often, and would be blamed.

| option | against it |
| --- | --- |
| a start that could not listen is no attempt | The script has begun in piece 0 by then, and would run twice. |
| listen anywhere after the start, and tell piece 0 through the parent | The first `srun` would need the parent and two clusters. It does nothing for `TUTTI_PORT`. |
| agents list their busy ports, and the parent draws a word that avoids them | The port can still be taken before T. |
| the agent listens when it is armed, and go carries the ports (chosen) | The socket is handed from agent to watchdog to launcher. |

A hetjob's port is thus never free between its choice and its use. `TUTTI_PORT` has to be, as the script binds it. A first draft kept
it until the start was ordered, but a partner that had its go sooner would have connected to the agent's socket, and been reset. So it
is only found free. An ordinary job is not armed, and its port is found at its start. If a first node is swapped after go,
its successor must bind the port that was agreed, and if it cannot, the workflow is requeued for that fault.

A piece for which no port was found, as when it has no script, still has one that follows from the word.

With every second port from 20000 to 31999 taken, we ran 100 `no_requeue` hetjobs, 100 workflows and 100 ordinary jobs. The last two
kinds bind `TUTTI_PORT`. At 6c676a5, 51, 44 and 56 of them failed. Now none does.

## After a cut

A job timed out although its tasks had ended, 5 s after a cut of 28 s had healed. TCP doubles its pause at each try. We reproduced
it with two nodes in network namespaces, on Linux 7.3, by taking one off their bridge. Each figure is one run, from the heal until `srun` returned.

| during the cut | cut | at 6c676a5 | now |
| --- | --- | --- | --- |
| the tasks end | 28 s | 27.4 s | 0.2 s |
| the tasks end | 125 s | 94.3 s | 0.4 s |
| the tasks end | 290 s | 49.8 s | 0.4 s |
| a step begins | 28 s | 7.7 s | 0.1 s |
| a task writes 39 MB | 290 s | not run | 0.6 s |

| option | against it |
| --- | --- |
| heartbeats, and a stream that resumes on a new connection | It would work on any kernel. But it needs acknowledgements and a replay buffer, must tell a dead caller from a replaced connection, and changes what old and new nodes say to each other. Not built. |
| `TCP_RTO_MAX_MS` of 1 s, for good | Built, and wrong. A step whose reader was slow was reset by a cut of 28 s: the kernel gives up after 15 probes of a closed window, whatever the time limit. |
| the same, only while data is being sent again (chosen) | Each connection looks at its state twice a second. It needs Linux 6.15, and does nothing for a window that was closed. |

A dial now times out after a few packets and is tried afresh, which any kernel allows.

A wrong guess was that a node closes its socket when its tasks end, so that the kernel would drop their exit after 100 s.
The shepherd already waits for the caller.

## What went wrong

- **A short job took twice as long.** `submit --wait` of `true` on three agents went from 110 ms to
  203 ms (medians of 30, load 68 on 32 cores). Stopping a share read every process in `/proc` before
  it could notice that none was left, and that was now paid twice in a row. The search now runs beside
  the wait: 72 to 80 ms against the release's 97 to 110, and on one node 68 against 100 to 104 (load 57).
- **A node list could name a dead node.** A node that fails between go and T is swapped, but the
  script's order had already been sent. That was harmless until `mpirun` read the list. The fleet
  now sends a correction, which the launcher reads as it starts.
- **Open MPI's daemons exited with 213** in a test network that had only loopback, which they will
  not use. With a second interface, 8 ranks on 4 nodes reduced correctly, as they did with MPICH.

## Checks

Four bugs were planted, and each failed its test: the last word sent regardless, a caller that does
not wait, a watchdog that answers any process, and no correction after a swap.

Three sites each ran 400 jobs of 2 to 4 nodes, whose tasks lock their node and outlive their script,
through 100 kills, pauses and cuts of agents, leaders and whole clusters. No task found its node
locked, and each job's last attempt ran each rank once. A first try ran into the harness's 3 minutes:
a job takes 0.63 s, of which 0.5 s is the caller's wait before it passes on a SIGTERM, so that tasks
do not get two. With the time that 400 need, all three passed in 265 s. The kept test has 60 jobs.
