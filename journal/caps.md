# A cap on nodes admits entries in the planner

| Option | Verdict |
| --- | --- |
| Check at launch | Nodes idle for a job that then may not start, and promises break. |
| A timeline for each owner | Exact, but pruning assumes that a miss rules out every larger job, whoever owns it. |
| Admit in the lobby | The parent and the child would each count alone, and allow twice the cap. |
| Admit in the cluster's queue | Chosen. It sees jobs and parts together, and passes skip the rest by kind. |

The line is strictly by priority and age, which all clusters share, so two workflows cannot each pass on one cluster. The price is that an admitted
job which waits for nodes keeps its owner's later, smaller ones out. Two sites share no such order, so their caps can keep two workflows waiting for each other.
That was found by reading, and not run.
