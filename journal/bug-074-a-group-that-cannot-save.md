# A scheduler that could not save kept its links

**Found by** a model tester, who froze replicas' file systems under real processes.

**How it showed.** With one follower down and another's disk stalled, the parent showed a workflow as `running` for as long as the stall
lasted after its scripts had ended. A healthy cluster kept a hold for minutes, for a start that nobody had been promised.

**Cause.** Heartbeats need no disk, so the leader stayed and its sessions lived. But all that it had to say waited for a commit, and its
partners took the silence for no news. The parent and the bridges have the same host, and so had the same fault.

**Fix.** The host times each batch. Once one has waited 2.5 s, it ends its sessions with other schedulers and opens none. They miss it within
2 s more, and do what they do in any partition: status is refused, and undecided holds go after 25 s. It returns when a batch commits on time,
and proposes empty ones to find out. Sessions with agents stay, so a very slow cluster still runs ordinary jobs.

| Option | Against it |
| --- | --- |
| Resign | Votes need the same disks, so a group that commits every 4 s would never have a leader. It also ends snapshots that a commit may be waiting for |
| Act only when nothing at all commits | With 6 s writes something always does, and news is still 12 s old |
| End the session, and let it open again at once | The link would flap for the whole stall, and quotes would get through each time |

**Tests.** `scenarios/stalls_test.go`: a stalled cluster, a crawling one, a stalled parent, and a slow group that keeps its leader.

**Cost.** A group whose commits take over 2.5 s takes no part in workflows meanwhile, and if that lasts past their leases they are
requeued. It could not have started one in any case, since arming allows 2 s.
