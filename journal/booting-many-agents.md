# Booting 100,000 agents

## The problem

With packets of 60 kB, [100,000 agents](relays.md) had come up in 49 to 59 s, against a target of 60, and a replica had held 8,600 descriptors. With packets of
1,500 bytes it took 88 s, and 14,500. Hardly a node came up in the first 20 s, while each replica's link was saturated and its cores were not.

## The roofline

Each agent shakes hands once with each replica. That is about 20 packets and 1 ms of a replica's time. These machines' links carry about 150,000 packets a second, so
13 s is the least, at 7,500 visits a second. A try that is turned away still costs about half those packets, since a replica can tell an agent from a user only by its first
message of TLS. Agents tried first within 0.6 s, and then every 2.5 s, backing off to 10. So the link was full of refusals, and the handshakes that were let in lost packets and timed out.

## Options

| Option | Verdict |
| --- | --- |
| Fetch keys through the relays | No visit at all, but [a key exchange of our own](relays.md#options), and an agent still has to learn where its relays listen |
| Keep keys on the node's disk | Relays have new ports after a power cut, and a first boot gains nothing |
| A key exchange without ML-KEM | Two packets and a tenth of the time less. These keys seal every order, so they keep the stronger one |
| Spread every first try over 30 s | An agent that restarts alone would be silent for 15 s on average |
| Turns by agent number | A whole block would reach its relays within 0.1 s |
| One early try, and after a failure a random instant in each round | **Chosen.** Alone, an agent is back within 2 s. In a crowd, nearly every later try succeeds |
| Stop accepting while many connections have said nothing | A few idle connections would shut users out |
| Close the oldest of those | **Chosen** |

## What each step gained

Each row is one boot, unless it lists several. The schedulers had 8 cores, and each other machine had 4,096 agents.

| Version | Packets | Agents' cores | All up | Most descriptors |
| --- | --- | --- | --- | --- |
| before | 1,500 | 4 | 88 s | 14,500 |
| a round of 20 s, and the bound on mute connections | 1,500 | 4 | 76, 93 s | 9,900, 10,500 |
| a round of 30 s, a timeout counts as a crowd, and relays get a round before the direct way is tried | 1,500 | 4 | 78 s, and 95% by 42 s | 4,970 |
| the same | 60,000 | 8 | 44, 44 s | 4,760 |
| and lower bounds, and the second window (f00a0fa) | 1,500 | 8 | 44, 44 s | 4,030 |

**The first round was too short, and missed a feedback.** At 5,000 visits a second, with the first tries on top, the link was still full. And the descriptors were not
handshakes, as we had assumed: a profile of goroutines showed 9,500 open visits. Agents whose relays were busy with their own blocks had turned to the replicas, which took three more handshakes each.

**The tail of the third row was the test's machines.** Four of the 25 were so busy that their agents timed out even on loopback.

**But those sick agents held up the healthy.** For 9 s the count of nodes that were up stood still, and then rose by 18,000 in a second. We took it that agents
which answer beats, and never finish a greeting, had closed the leader's window and then filled it. In virtual time, a rack that returned beside a sick one took 8.5 s, against 0.06 s
without it. Agents whose last greeting was slow now have a window of their own, and that test passes within 1 s. Sick agents spread thinly over the blocks did not cause it.

**A round that fits one cluster does not fit forty.** In the federation, each of six machines had 20 replicas, whose rounds were 0.5 to 7 s. Their links were full for 80 s, and the site took 110 s.
So we had the round stretch, fourfold and up to 30 s, while a replica goes on turning an agent away.

**That was a poor guess.** With packets of 1,500 bytes, the federation still had 13,000 nodes down after 150 s, though its largest cluster's boot was over within 55 s. We did not run it with such packets and no stretch.
Probably most tries there end in a timeout, which stretches nothing. And a few unlucky agents now hold up a smaller cluster. A round set by all the agents that a machine's replicas serve has yet to be tried.

| All up, with packets of 1,500 bytes | 6,000 agents | 25,000 |
| --- | --- | --- |
| with the stretch | 33 s | 35 s |
| without it, before and after | 8.5, 6.0 s | 13, 13 s |

## Left as it is

A spare connection is probed after 30 s, and ends if that one probe is lost, since the kernel counts its 3 s from the last word. It is made again within 50 ms.

## The federation again

**The question.** Does [a round that goes by the machine](bugs/bug-042-federation-boots-slowly.md) bring all 250,000 agents up, and how soon? One machine cannot say: what ran out was the link of a machine with 20 replicas, and loopback has no such limit.

**The test.** It keeps the failed run's layout and its packets of 1,500 bytes. The largest cluster has three machines, the other 39 share six, and the parent has one. Forty more have 6,250 agents each, since
about 1,000 to a core had starved them before. All have 8 cores. Every process starts at once, three times over. We expect about 60 s: a first try, and then one round of 30 s or two.

**The answer** is yes. At 25fb4c8e, `tutti clusters` was asked every two seconds or so:

| Boot | Down after 30 s or so | Under 250 down | None down, and no warning |
| --- | --- | --- | --- |
| of a new site | 43,671 | 44 s | 58 s |
| after every process was killed | 49,082 | 45 s | 63 s |
| the same again | 42,537 | 43 s | 66 s |

About 6,000 agents a second came up until few were left. The last 15 s were for under 20 agents, which fits a second stretched round. For the first 10 s, some schedulers did not answer within 3 s.
After the third boot, a workflow of 99,000 and 22,000 nodes started in its first attempt, about 3 s after it was submitted.

The old code was not run beside it, and these machines' speeds vary by up to a factor of two. So the fix is shown to be enough, but not how much of the gain is its own. The test took 34 core-hours.
