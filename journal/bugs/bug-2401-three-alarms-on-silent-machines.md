# Three alarms of the outside check

`check run` raised these at 1066cbab, on 8 cores each. All are open, with no test, and no cause is confirmed. The five promises had no failure in either run. Times are the check's.

## A workflow is charged too little

`--plan machines --seed 7`, job `chained74`, with a grace of 9 s. It was charged 19.1 node-seconds, where its scripts saw at least 22.1.

| Time | Event |
| --- | --- |
| 9140.8 | Both pieces start, on three nodes and on two |
| 9141.7 | The first asks for a requeue and exits. The second has SIGTERM, which it ignores |
| 9150.4 | The agent of the second's script is cut off |
| 9150.7 | That script is killed |
| 9175.0 | The next attempt starts, and completes a second later |
| 9184.6 | The cut ends |

A guess: an attempt that goes silent in its grace for a requeue is charged up to some earlier word, and the later report does not correct that.

## A start is lost for busy nodes

`--plan mixed --seed 4`, job `j818`, a hetjob of 7 and 1 nodes on one cluster. It was moved to T = 8906.0 at 8856.0, and gave that up at 8909.5: "its nodes were not free at the start time".
Three of that cluster's agents were silent then, since 8819, 8867 and 8884. It ran 52 s later. The reason is that of [bug 29](bug-029-start-moved-for-busy-nodes.md), which has no cause either.

## A job runs again late after `tutti dead`

The same run, job `declared-dead`, with one node on each of two clusters. It was requeued at 8998.4 and ran at 9064.4, where the check allows 30 s. It was promised a start at once, and moved five times.
Many machines of both clusters were dead or silent. A guess: this is the policy that such a job waits for the backfill to which its nodes were lent, and the check's excuse for that was narrowed in f596e057.
