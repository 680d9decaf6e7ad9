# Retiring a cluster

## The problem

Machines last about five years, and a cluster could only be added. A job's id names its scheduler, and a cluster's ordinary jobs and their bills are in that scheduler's rows alone.

## Options

They were weighed by reading the code. Only the last was built.

| Option | Verdict |
| --- | --- |
| Export the history to a file, and drop the cluster | `usage` and `history` would silently lack its past |
| Put each finished job into the parent's archive | Tens of millions of jobs through the parent's log, and the totals of expired jobs have no job to carry them |
| Copy its rows into the parent's store, under a prefix | Frees three processes. Every reader of an archive, expiry, dependencies, backups and each client's routing by id need a second path, and old clients would dial a dead address |
| Remove all its nodes, and keep its scheduler | Chosen. One key, and no new path |

The price is three idle processes and their data, which the admin moves to machines that stay. A cluster that keeps its own Slurm cannot be retired yet: its bridge would go on calling a Slurm that has gone.
