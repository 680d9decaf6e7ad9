# A scheduler that could not save kept its links

**Found by** a model tester, who froze replicas' file systems under real processes.

**How it showed.** With one follower down and another's disk stalled, the parent showed a workflow as `running` for as long as the stall
lasted after its scripts had ended. A healthy cluster kept a hold for minutes, for a start that nobody had been promised.

**Cause.** Heartbeats need no disk, so the leader stayed and its sessions lived. But all that it had to say waited for a commit, and its
partners took the silence for no news. The parent and the bridges have the same host, and so had the same fault.

**Fix.** The host times each batch, and every segment says how long the oldest has waited. So a partner knows up to when it has all the news. The parent refuses the status of a workflow whose cluster's
news is over 3.5 s old. Once a batch has waited 20 s, the leader ends its sessions with other schedulers, and opens none until a batch commits on time. Its partners count their holds' lease from when its news
stopped, so undecided holds go within 30 s. Sessions with agents stay, so a very slow cluster still runs ordinary jobs.

| Option | Against it |
| --- | --- |
| Resign | Votes need the same disks, so a group that commits every 4 s would never have a leader. It also ends snapshots that a commit may be waiting for |
| Act only when nothing at all commits | With 6 s writes something always does, and news is still 12 s old |
| End the sessions after 2.5 s | Our first fix. It [killed healthy workflows](bug-201-slow-disks-killed-workflows.md) and [lost starts](bug-203-slow-disks-lost-starts.md) |

**Tests.** `scenarios/stalls_test.go`: a stalled cluster, a crawling one, a stalled parent, and a slow group that keeps its leader.

**Cost.** One field in a segment. A group whose commits take over 20 s takes no part in workflows meanwhile, and if that lasts past their leases they are requeued.
