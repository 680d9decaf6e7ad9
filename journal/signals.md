# Signals for checkpoints

## The problem

`--signal` was ignored and `scancel --signal` refused, so a job's only notice was 5 s of grace. A second SIGUSR1 is not harmless:
many programs die of one that comes while they write their checkpoint, or write it twice.

## Before the limit

Slurm's controller sends this signal, up to 60 s early, and not at all while it is down. Here the watchdog already keeps the limit on its
own clock, so it sends the warning too. A warning that is due from the start, as the default 60 s is with `-t 1`, waits 2 s. Otherwise it would
kill the shell before its `trap` line.

## Once, through four hops

A user's signal passes the parent, a cluster, an agent and a watchdog, and any but the last may restart.

| option | against it |
| --- | --- |
| send it once and forget it | lost in any change of leader, after the user was told that it was sent |
| acknowledge it at each hop | three more kinds of message, and each hop must save what it has seen |
| save the attempt's list of signals with a count, and repeat it in each session (chosen) | the list is bounded, so a node that is away for over 64 signals misses the oldest |

Only the watchdog remembers how many it has delivered, and it lives exactly as long as the processes do. A client's retry is caught by its key.

## Who gets it

Slurm's `--full` signals `srun` along with the script's other children, and `srun` passes signals on. To give each task one copy, the
watchdog on each node signals the tasks itself and spares Tutti's own processes. It knows those by their arguments, which a user
can imitate only to spare a process of their own.
