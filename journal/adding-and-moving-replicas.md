# Adding and moving replicas

## The problem

A site that began with one replica for each scheduler could never have three. A replica could be moved only by a procedure of four steps, which stopped its scheduler twice, restarted every agent and gave every user a new credential.

## Who decides that a group grows

| Option | Verdict |
| --- | --- |
| A command that tells the leader its new size | The site file must change too, so there would be two sources that can disagree, and an order to get right |
| **The site file alone** | Chosen. Every replica of the file follows the log, and the leader [promotes](demoting-a-replica.md) any that has caught up. A change that is cut short is only a group with a replica to promote |

A voter must be able to reach every other. So each message says how many replicas its sender's file has, and nobody is promoted until all the voters list it.

A group of one takes its terms from the date, and a group of three takes such a leap to mean that most of its disks were lost. Reading the code showed that the first leader after a growth would have stopped and held every job. The members now record the term in which the group grew.

## How the others learn an address

| Option | Verdict |
| --- | --- |
| Restart everything with the new file | The old procedure. Agents may number 100,000, and with one replica away each restart of another is an outage |
| Addresses in the log | A replica needs them before it can read the log, and agents and users have none |
| Each replica says where it is, and is believed | Processes may rightly know one replica by different addresses, as behind the outside check's proxies |
| **The roster numbers each change, and the highest number wins** | Chosen. A site that has never changed sends nothing |

Replicas tell their peers as they connect. One that has moved calls those that dial it, only to tell them. An agent behind a relay takes the relay's word only as a reason to ask a replica, since a relay could otherwise misdirect its whole block.
Agents run as if their cluster had five replicas, and never reach those that do not exist. That left sessions, relays and detours as they were.

## What it costs

We ran each machine in a network namespace of its own, on a host that other tests crowded, and submitted a workflow every 0.5 s with the first credential. This is one run. All 105 workflows finished once, and one that ran throughout was not disturbed.

| Step | Failed submissions | Slowest answer |
| --- | --- | --- |
| From one replica to three, which took 2.4 s | 0 | 0.29 s |
| The first machine is switched off | 0 | 0.30 s |
| Its replicas move to a new machine, and are ready 1.3 s after `grow` | 0 | 0.10 s |
| From three to five, with one machine wiped midway | 0 | 1.16 s |
| Two of the five are switched off | 0 | 0.46 s |

`grow` itself waited 10 s for the dead machine to answer.

## What we got wrong

We first had clients learn new addresses in memory only. On separate network namespaces we grew a site from one machine to three, and switched off the first. The schedulers went on, and every command failed, since each began from a credential that named only that machine.
Clients now keep what they learn in a file beside the credential.

A tester, which is a model, put a grown scheduler's first machine back to a snapshot from before the growth, site file and all (T53-5). It took itself for a group of one, and led beside the others.
Its peers cannot simply refuse a replica with an older roster, since during a change by hand they rightly have the new one first. But an added replica has data only after the first has had the new file.
So a lone replica now listens for a second before it starts, and stops whenever it hears such a one. If it can reach neither of the others, it sees exactly what a group of one would, so that is left under E9.

The outside check's plan `demoted` first failed two rules on the time of answers, for 6 to 10 s after five leaders were cut off at once. The groups had elected others within 1.2 s.
We read that as follows. In an earlier outage of over a second, the Go client had asked other schedulers where the silent one was, and moved to their proxies' addresses. It now asks only if none of its own addresses answers, and the same plan and seed then passed. No smaller test shows the cause.

## Not built

**Fewer replicas.** The log's part is the same as a demotion. But a replica must hear from the departing ones until that has committed, and by then its site file no longer has their addresses. It needs a call to the leader before the file changes.

**A retired cluster with no replicas.** [The options](retiring-a-cluster.md) are as they were. We also weighed running its replicas inside the parent's processes, which keeps their ports, folders and credentials, and so saves an admin almost nothing over moving them.
