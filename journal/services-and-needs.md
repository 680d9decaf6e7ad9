# Services, needs and single pieces

## The problem

A model with a database beside it went wrong twice for a new user. The model started before the database listened, and died. With a retry loop added,
the database idled to the limit, the workflow ended as `timeout`, and its post-processing was cancelled.

## Where a script waits

| option | against it |
| --- | --- |
| start the dependent piece later, at a T of its own | a second start to agree on, arm and lease; promise 1 would have two gates |
| wrap the script in a loop that polls the other piece | the command must run where the service does; a wrapper that waits cannot be told from a script that ran |
| start the piece at T, and have the watchdog launch it at the cue | a bad folder or a hung mount shows only after the start window, when no spare can be taken |
| launch it at T, and block the launcher on a pipe just before its exec (chosen) | one idle process for each waiting piece |

So leases, limits, fences, charges and swaps did not change, and a pilot has it by being an agent.

## One message, and nothing saved for it

`Cues` lists the pieces that may begin, the services to stop and the pieces to cancel. The parent derives the first two from the children's reports at each
step, so a new leader needs no row and no recovery of its own. A child saves that a piece was ready, and that it has obeyed a cue. Cues go out only once every piece
has started, so a script that waits never runs in a lone start.

The first plan had the watchdog prove that its script had not begun, which needs a flush before the exec. That proof would never be used. A cue means that some other script
has run, and the attempt counts as a run anyway. So "never cued", which the cluster knows even of a silent machine, is all that `jobspec.Decide` is told. For that to hold, a script may not need a piece without one.
A service does count as having run: `no_requeue` means that no script runs twice.

## Readiness

A prober process repeats the command, as the owner and within the script's tree, so it is frozen and killed with it. It is started with the launcher. Started at the cue,
it could come after a quick script had left the watchdog with no child, and so with an end. The pause between tries is a twentieth of the time so far, from 5 ms to 1 s.

A piece that writes a file and exits can beat its own probe. Counting any exit with 0 as ready would start dependents whose condition is false, and failing it would be
a race. It gets one last try. A service gets none, since `redis-server --daemonize` would pass that try and then be killed as a leftover.

Anyone can read a job's reason, and a command's last words may have paths or secrets. They are in the piece's run, which only the owner sees.

## Verdicts

A service's end is forgiven if `jobspec.Cause` puts the last completion of the others before it. Forgiving every loss once the others had exited with 0 was simpler, but a client
may take a dead database for the end of its input. That case is held, like any exit with 0 after a loss. Services stop in the reverse order of their needs, so that one can flush to another.

A cancel first counted only when the piece's cluster had obeyed it. If that cluster was away until the piece's lease ran out, a workflow whose other pieces had all completed ran again.
The explorer's seed 68719477126 led there, though its own cancels had not been saved. The parent's row now decides.

Cancelling the last working piece cancels the job. Completing it would let post-processing start on a model that was cut short, whenever some minor piece had ended first.

A signal for one piece forks the attempt's list into one for each piece. A piece number in the signal was less code, but a watchdog from before an upgrade would have delivered it to every piece.

## One MPI world

| option | against it |
| --- | --- |
| turn the file into a hetjob | one script and one output file, and no service beside it |
| one piece's `srun` drives the tasks of all | every script's node needs an endpoint, and output and exit codes must find their way back |
| each piece runs its own step, and the callers share ranks and wire-up (chosen) | each message goes to every piece's hub |

Each hub hears everything, so each reaches the same verdict on an abort, with no new protocol for that. Every `srun` of such a piece joins. With a flag to ask for it, a forgotten flag
would give two worlds and a wrong result in silence. Now a forgotten `--mpi=none` gives a wait and a message.

## What the explorer found

- A simulated service in an array ended with its runtime, since a task's times were set a second time. `jobspec.Times` now has that rule.
- A change to the bridge's launch dropped the mark that a piece waits, so scripts on Slurm began at once. The first seeds with a bridge showed it.
- The audit first let any cancel of a piece excuse a job that ended as cancelled. A planted bug, in which such a cancel stops the rest, took 861 seeds and fell to another rule. The excuse now needs all other work to be over.

## Figures

Real processes of two clusters, three replicas each, on four cores of a busy machine. Each piece of a chain needs the one before, on the other cluster. The time runs from
a `date` at the end of one `ready` command to a `date` at the top of the next script.

| workflow | least | median | most | from the last script's start to the job's end |
| --- | --- | --- | --- | --- |
| 21 pieces of one node | 11 ms | 14 ms | 26 ms | 0.25 s |
| 64 pieces of one node | 11 ms | 18 ms | 68 ms | 0.93 s |
| 2 pieces of 512 nodes, three runs | 13 ms | 13 ms | 14 ms | 0.05 s |

That has two Raft commits, one at each cluster, and the starts of a shell and of `date`. The parts were not timed apart. Width costs nothing, since only the script's share is cued.

The outside check's plan `any` ran for 70 s with 22 faults, and its 18 workflows with a service kept every rule. It failed 26 answers for taking over 2 s, on four cores where it asks for eight.

## What a second reader found

A model that had not written the code tried it with lost nodes and restarts, on real processes.

- A database that was starting again still counted as ready. A model that had been waiting for a third piece then began without it. Readiness is now forgotten while a script awaits its restart.
  Having a restarted piece wait again for its own needs was left out: "never cued" is the proof that a script has not run, and it would no longer hold.
- `tutti signal HUP` killed the launcher of a waiting script, before that could set its trap, and failed the workflow. A launcher now gets no signal of its owner's.
- With both bits, 9 of 656 seeds failed, all by the audit's fault. It timed a replacement's cue from before its start, wanted a service stopped for a loss that nobody had heard of, and
  wanted a service that was never replaced to complete. One excuse was too wide: an unanswered cancel of a piece stood even in a job that then timed out.
