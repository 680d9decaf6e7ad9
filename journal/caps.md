# A cap on nodes admits entries in the planner

| Option | Verdict |
| --- | --- |
| Check at launch | Nodes idle for a job that then may not start, and promises break. |
| A timeline for each owner | Exact, but pruning assumes that a miss rules out every larger job, whoever owns it. |
| Admit in the lobby | The parent and the child would each count alone, and allow twice the cap. |
| Admit in the cluster's queue | Chosen. It sees jobs and parts together, and passes skip the rest by kind. |

The line is strictly by priority and age, which all clusters share, so two workflows cannot each pass on one cluster. The price is that an admitted
job which waits for nodes keeps its owner's later, smaller ones out.

## Two deadlocks

The order was not shared in two cases, and the simulator showed two workflows waiting for ever in each.

- A new priority did not move a part in its line, until a change of leader did so on one cluster alone. It now does.
- Each site dated a guest by its own first sight of it. Two homes that submitted within a crossing of each other each came first at home.

| Cure for the second | Verdict |
| --- | --- |
| A part with no joint start gives up its seat | Both give way, both then have a start, and both come back |
| Convert the home's time | Each pair of sites has its own error, so near times still swap |
| Put all that span sites first, or last | It starves one kind |
| **Use the home's time unconverted, and the least priority that its hosts grant** | Chosen. Every cluster compares the same numbers |

A home's clock error, or its lie, therefore moves its guests in the line of their own cap, and nowhere else.

## A third: a change of the grant

That least priority was worked out once, at submission. A host that then lowered its grant demoted its own part alone, and in the simulator two workflows again waited for each other.
A raised grant never reached the workflows that were waiting.

| Cure | Verdict |
| --- | --- |
| No workflow that spans sites has a priority under a cap | One line. It takes a power from admins, and joint starts are ordered by the same stale number |
| Walk the workflows when new terms arrive | A new leader, which loaded them under older terms, would need a second walk |
| **The host reopens its links, and the home works the order out again at each inventory** | Chosen. That walk exists, is sliced, and serves a new leader too |
