# Telling a hetjob the nodes of its other groups

## The problem

`SLURM_JOB_NODELIST_HET_GROUP_1` was left unset, because a node can be swapped after go. Public scripts pass it to
`scontrol show hostnames`, which took the empty word for no word and printed group 0's nodes. The script then started its
server on the wrong cluster and exited 0. An empty list is now an error, and the variable is set.

## Options

All were weighed on paper, and the last was built.

| option | why not |
| --- | --- |
| No swaps in a hetjob after go | Go comes 2 s before T, so spares would cover almost none of the time at risk. |
| The script waits until every group has started | Each start would need the parent and both leaders at T. Today it needs none of them. |
| The script asks the other groups' nodes directly | A script that runs no step would fail to start where clusters cannot reach each other. |
| Correct the lists, and allow swaps only until shortly before T | A correction that an outage loses leaves a wrong answer, and the margin is a guess about clocks. |
| Correct the lists, and check afterwards | Chosen. |

The parent saves the lists with go, and repeats go when a report shows a swap. The child passes that to the script's agent
by the path that its own swaps already took. Each script reports a digest of the lists with which it started. If that differs
from the attempt's final nodes, the attempt counts as having lost a node, whether the script failed or completed.

So a start with no swap gains no message, a swap before T keeps T, and no finished job was told of a node that it did not have.

## What it costs

A swap after the script had started used to go unremarked: steps used the new node, and the lists named the old one. That
attempt now runs again, in any workflow with scripts. It is rarer than it sounds, since it needs a node to refuse its start
between T and T + 4 s. The old behaviour let `mpirun` fail on the dead name, which blamed the user, and let `ssh` reach a node
that might have gone to another job.

The end-to-end test ran once before the child passed repeats on. It finished on its second attempt with the right lists,
which showed the check working by itself.
