# An agent on each of 100,000 nodes

## The problem

Every agent dialled every replica, and the leader probed each 2.5 times a second. With 6,000 agents, `BenchmarkFailoverAtT` showed an idle
leader at 1.3 cores on a busy machine, and others had measured 0.9 to 1.0 on a quiet one. 18,000 had collapsed while idle, and had not recovered.

Two demands pull against each other. The leader's load is to follow events. And a relay, which is any node that a user might break
out of, must not be able to say that a machine is alive when it is not: `unknown`, the node timeout and charges all rest on that.

## The roofline

| Work | Least possible | Budget |
| --- | --- | --- |
| liveness that a relay cannot forge | one check for each agent, at least every 4 s, or else signatures that add up | 2.5 µs an agent each second |
| a start on 99,000 | five messages and two rows for each agent, on one loop | 30 µs an agent, from T − 2 s to T + 1 s |
| the same after a failover at T − 2 s | ten messages | about 50 µs an agent, up to T + 4 s |
| a boot | 300,000 handshakes with replicas, at about 0.5 ms each there | 60 s |

A packet through the kernel and TLS costs 20 to 40 µs, so one for each agent is out of the question, even once. A hash costs 0.3 µs, and a
message that is already in memory 2 to 3 µs. So packets must be for blocks, and the rest may stay with each agent. That settled most of what follows.

## Options

Only the chosen ones were built. The figures for the others are estimates.

| Question | Option | Verdict |
| --- | --- | --- |
| Who holds the sessions? | Each relay, which sums up its block for the leader | Truly no work for each idle node. But the relay is believed, and has state to rebuild when it fails just before T |
| | The leader and each agent, through relays that only bundle | **Chosen.** `fleet` and `agent` keep their protocol and its proofs, and any relay can carry any segment |
| How is liveness proved? | A signature from each agent | 60 µs to check, or 6 cores |
| | Signatures that add up (BLS) | One pairing for each block, 0.5 cores in all, and a millisecond on each agent, which is all its budget |
| | Tags XORed together, with a bitmap | A tenth of the bytes, and the same hashing. One bad agent silences its whole block |
| | A hash chain | Shows that it was alive some time, and not when |
| | A tag from each agent, listed | **Chosen.** 14 bytes and one HMAC, off the loop |
| Where do keys come from? | TLS from end to end, through the relay | A new leader would need 100,000 handshakes within 2 s |
| | A key exchange with each replica, kept in memory | A replica that restarts has none for 20 s, and may be elected |
| | One secret for the cluster | It must be shared out, and replaced when a replica is revoked |
| | Derived from the replica's own key, and fetched once by TLS | **Chosen.** No state, and no key exchange of our own |
| How deep? | Two or more levels | For 100,000, one level leaves 391 relays. Each more would add a timeout to every repair |
| Who relays? | Machines set aside | A layout to make by hand |
| | Agents that the leader appoints | An appointment must reach agents by the tree that it repairs |
| | Fixed places in each block | **Chosen.** Both ends know the spares, and are connected to them already |
| Which port? | A fixed one | A setting, and a job could take it first. The replicas pass on whichever the kernel gave |
| Who picks the way? | Each agent, on missing a beat | 2 s at best. It is kept as the last resort |
| | The leader, whenever it repeats something | **Chosen.** 150 ms, and an agent simply answers by the way that it was asked |

So the idle leader's work does still grow with the nodes, by one HMAC for each at every beat. We know of no way round that which leaves relays untrusted.

Small clusters keep their direct sessions. Beats find a death in 3 s, where probes take 2, and a relay adds 2 ms and needs a port.

## Details that mattered

- **An answer says how much the agent has sent.** Otherwise a relay could pass on answers, keep back a report of an end, and have a finished job shown
  as running. The first version did not. Direct sessions had the same fault, which the explorer found in both.
- **An answer without a session has a tag too.** Unsigned, it would let a spare relay have any session of its block opened afresh at every beat.
- **An agent's side of a session does not expire every few seconds,** since a beat proves nothing to it. Each segment shows its own greatest
  age instead, from the time that it echoes, and one that took 3 s is refused.
- **The leader acknowledges after 400 ms.** Most reports lead to an order within that, which saves two messages in seven.
- **Spare connections are probed every 30 s.** At the usual second, the kernel's probes alone would have taken most of the leader's 5,000 packets.
- **The fleet gives orders in slices of 512.** Leases were the surprise: the parent extends them every 200 ms, which on 99,000 agents is more than a whole loop.

## What failed

**The first version collapsed in its own test of overload.** It greeted 8,192 agents at a time, and waited longer when answers to beats were slow.
We gave 1,280 agents a link of 500 segments a second, and sent too much for 5 s. Two minutes later no session was open. Repeats had
queued 45 s of traffic, and the leader's patience had not grown at all, because it was learnt only from answers, and none came while their beats were still remembered.
Now patience also grows while nobody answers, repeats have a budget that answers refill, and the window for greetings follows their delay.

**An agent that joined before its relays never learnt where they were.** A test of the transport hung one time in three. It now visits again until it knows of one.

**The first benchmark of a lost relay failed, and rightly.** The relay's own node was in the workflow. No tree helps a start that loses one of its nodes after go.
We thought of giving relays' nodes out last, but that would break up every contiguous piece. So the benchmark drains the relay that it strikes.

## On 28 machines

Three machines of 8 cores had the schedulers, and 25 more had 4,096 agents each, about 1,000 to a process. Their network goes through tunnels, with
packets of up to 60 kB, and their speeds differ. Each figure is from one run, unless it lists several.

| Version, at 100,000 agents | Idle leader, with 100,000 jobs queued | Last of 99,000 starts, after T | The same with the leader killed at T − 2 s |
| --- | --- | --- | --- |
| first | 0.45 cores | 1.17 s, and 0.64 s with a relay paused | 3.48 s |
| slices for maps, keys in one piece, timers that hold their own times, fewer collections | 0.33 and 0.36 | not run | not run |
| and a beat every 1.5 s, from 1 s | not run | 0.78 s | lost |
| and 400 ms for a relay to answer a call, from 200 | 0.21 | not run | 1.88, 1.62 and 1.96 s |

**We had guessed 0.3 µs for a tag, and it took 1.6.** The hash was a small part of that. The rest was cache misses, in a map of links and in the several objects that
`crypto/hmac` keeps for a key. The tag is now two calls of `sha256.Sum256` on a key that lies in one piece, and a test holds it against `crypto/hmac`.
The changes of the second row were made together, so we cannot say what each gained.

**The lost start.** The new leader served after 0.3 s, but had too few nodes to arm until T + 2.2 s. The replicas' logs showed agents from one machine being turned away
from handshakes at that time. That run mixed the new leader with agents that still called their relays after 1.7 s. We take it that they called, that relays in the same
crowded processes needed over 200 ms to take note, and that thousands then dialled three replicas each. We did not reproduce it. Agents now call after 2 s, and give their relays twice as long.

**The slower beat broke two of our tests.** With all three relays gone, an order had waited for the next beat to find the direct way, and now tries that itself.
And on the slow link, agents that had been quiet for equally long all probed at once, and lost their sessions. Their probes are now spread.

| Other runs at 100,000, all of the third version but as noted | Result |
| --- | --- |
| leader paused or cut off at T − 2 s, or killed at T | all started, by T + 2.2, 2.8 and 1.9 s |
| a relay killed or cut off at T − 2 s, or paused at T | all started, by T + 1.1, 0.6 and 0 s |
| everything started at once (first, second and last version) | all up after 57, 59 and 49 s. In the second, a replica had 8,600 descriptors for a time |
| 500 agents frozen for 12 s (first) | their job was unknown after 4.3 s, and running 0.8 s after they woke |
| 10,240 frozen for 15 s (first) | all back 4 s after they woke. A small workflow ran meanwhile |
| the schedulers' links held to 3 Mbit/s for 20 s (second) | no answers meanwhile. All nodes were up 4 s later, and no job was lost |

With 6,000 and 25,000 agents, starts were within 20 ms of T, also with the leader killed 2 s before.

On one quiet machine of 32 cores, `BenchmarkManyAgents` with 30,000 agents and no queue gave an idle leader 0.07 cores, and a peak of 672 MB. The last of 29,700 nodes
started at T + 0.15 s, and at T + 0.10 s with the leader killed at T − 2 s. While that workflow's leases grew, the leader used 0.8 cores. This too was one run.

## Every fault at 100,000

These runs had packets of 1,500 bytes. Three machines of 8 cores had the cluster's replicas, three more the parent's, and 25 had 4,096 agents each. One block's relays each had a
machine, and so did one other agent. The other blocks reached their relays over loopback. 100,000 queued jobs kept 990 nodes turning over, and each workflow took 99,000 others and one on a second cluster.

One cluster gave all the samples, by a timetable. A workflow was promised a start every half minute. Just before it, each replica asked itself whether it led, and each relay whether it was at work.
That one was then killed, stopped, or had all its machine's TCP packets dropped, for 8 to 10 s.

| Last of 99,001 starts, in s after T | At be0a0df, with 4 cores for 4,096 agents | At f00a0fa, with 8, on other machines |
| --- | --- | --- |
| no fault: the site's first start, and a later one | 0.83, 0.28 | 1.43, 0.82 |
| the leader killed, paused, cut off at T − 2 s | 2.79, 2.94, 3.56 | 1.75; 2.93 and 2.41; 3.02 and 2.83 |
| the same at T | 2.29, 0.18, 2.41 | 2.61, 3.02, 3.19 |
| the relay killed, paused, cut off at T − 2 s | 0.76, 0.43, 0.33 | 0.51, 0.73, 0.93 |
| the same at T | 0.20, 0.14, 0.13 | 0.84, 0.77, 0.91 |

Every node started in the first attempt, and none ended before it was cancelled. Starts with a healthy leader are about half a second later in the second column. Wide runs were
cut into slices between the two, which may be why, but they were not run in turn on the same machines.

At f00a0fa, 12,288 agents that were stopped for 15 s were all down after 3.3 s, and all back 3.6 s after they woke. Over two idle minutes the leader used 0.29 cores, 2,600 packets a second and 690 MB.
With 6,000 and 25,000 agents the last start was within 0.1 s of T, also with the leader killed or cut off 2 s before.

**A new leader called 99,006 healthy nodes down,** for the 1.5 s that it took to hear them. It gave none up, but `tutti clusters` gave no hint. It now warns that the count is not yet known.

**The idle leader's 0.21 cores had been a lucky window.** Over a whole minute it used 0.35, with a profiler on for half of that. It reads each agent's clock once a minute, which takes about 3.5 s of a core. Of the rest, a seventh
was cache misses on the way to agents' keys and proofs, which now lie side by side. Reading clocks half as often would save 0.03 cores. We left that, since a first fence rests on those readings.

**Removing nodes.** Under a job on `a[1-1500]`, a rolling restart removed `a[1-1024]` and gave 5,000 others more CPUs. The job and the queue were kept. The removed agents were then killed, and `tutti dead` had the job running elsewhere within 2 s.
A workflow then started on 97,900 nodes of both kinds. The command had printed its 1,024 names in the order of the alphabet, and now keeps the order in which they were given.

An agent whose nodes have all gone might simply never be started by `tutti up`. But a job that was on them at `tutti down` would then wait 12 minutes for its fence. `up` could have declared
the nodes dead, but that is an admin's word to give. So it asks the scheduler, and starts such an agent only while a job may still be on it.

That test found an older fault. A requeued job relied on its freed nodes to ask for a pass, and drained or removed ones free nothing. So on a quiet cluster it waited beside idle nodes. The requeue now asks.

## The federation

All 250,000 nodes had an agent, on 55 machines of 8 cores. The parent and the largest cluster had three machines each, and the other 39 clusters shared six. `tutti bench --attach` played a minute, 60 times
compressed, over a backlog of 1,000,000, with 500 queries a second and a workflow of 30,064 nodes.

| One run each | Before wide runs were sliced, with packets of 60 kB | At f00a0fa, with 1,500 bytes |
| --- | --- | --- |
| all up | 110 s | [not within 150 s](booting-many-agents.md), and no warning when next asked, after the run |
| a workflow's answer, p99 | 105 ms | 32 ms |
| the gap between its starts, p99 | 88 ms | 18 ms |
| the widest workflow's last start, after T | 14 ms | 9 ms |
| the largest cluster's leader | 2.5 cores, 1.3 GB | 1.5 cores, 1.4 GB |
| the audit's violations of promise 2 | 318, of up to 36 ms | 9, of up to 5 ms |

The audit found the other promises kept. Each of those violations is a hold that a scheduler's clock has armed just before an agent's clock ends the node's last run. No two runs overlapped, and those are timed by one clock.
The audit needs clocks within 1 ms. These were tens of milliseconds apart in the first run, and were set once before the second, over round trips of 1 to 3 ms. So we take the violations for errors of the clocks, but have no clean audit.

## What runs out next

**The leader's one loop, at a wide start.** A start on 99,000 nodes now ends at about T + 0.8 s, so little more than 100,000 start by T + 1 s. After a failover it opens sessions, arms and starts one after the other,
and the last start came as late as T + 3.2 s, of the 4 s allowed. We estimate that 115,000 nodes is about the most that survive one. Taking an agent's inventory as its answer to arming would save one of the three rounds.

Memory follows: the leader peaked at about 1 GB in these starts, and rests at 700 MB. In the federation, the first to run out is the network of machines that many clusters' replicas share, at a boot.
