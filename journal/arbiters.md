# Arbiters for a silent machine

## The problem

A workflow that lost a node in silence ran again after 728 s, and its other nodes idled meanwhile. The wait was the fence's: a machine cannot tell its own isolation from an outage of its schedulers, and ten minutes of outage must freeze nothing.
The aim was `node_timeout` and 10 s.

The first design called the other agents *witnesses*. The code has long used that word for an entry in the record of a benchmark, so these are *arbiters*.

## Options

| Option | Verdict |
| --- | --- |
| A shorter fence | Every outage of the schedulers that is longer freezes the whole cluster |
| Run again without waiting, as Slurm does | Two attempts can overlap |
| Arbiters that save each refusal on disk | An agent may come back with an empty or old disk, and would vouch again |
| Arbiters with no disk, which a scheduler must tell who is revoked | Modelled first, with no violation. But an arbiter that restarted in an outage was no use until its end, and the set needed a protocol for its changes |
| Only arbiters renew, and always | The simplest. But a cut of nearly the node timeout costs nothing only with a renewal every 2 s or so, which by count triples a busy machine's messages behind relays |
| **Heartbeats renew, arbiters stand in, and no vouch thaws** | Chosen |

## The design

A share has a *short fence* beside the long one, and its watchdog freezes it at the earlier. Heartbeats put the short one off. After 6 s without one the agent asks its arbiters, and a quorum's word counts too.

**The step that made it small** was to let only the scheduler thaw. A machine that has once passed its short fence stays frozen, whatever its arbiters say later. So nobody needs to be revoked for good.
The leader only has to find one moment at which no heartbeat and too few vouches were in force. It polls the arbiters for when they last vouched, and one that has restarted answers with its start.
A poll also makes an arbiter refuse for 5 s, but no safety rests on that. This removed the saved revocation, the uninformed arbiter, and the confirmed read for its news.

Polls begin when the session ends, and not when the machine is given up. So a machine that is cut off only from its schedulers costs one timeout, where the first design cost two.

| Question | Answer |
| --- | --- |
| How long is the short fence? | The wait for a silent machine, less the allowance for a slow clock: 120.8 s by default. So it has surely passed at the moment when the machine is given up |
| When does a heartbeat count? | Only within 3 s of the proposal of a write that has since committed. A leader with running jobs writes each 2.5 s anyway, so this costs no message |
| What dates it? | The agent's own time, echoed. A relay's beat has no echo, so each says whether the leader had the answer to the one before, and counts from that one's arrival. Beats are numbered, since a paused relay can deliver old ones |
| Does a new leader begin the wait again? | No. The time of the last heartbeat is saved with the silence, and heartbeats count only after an order in the same session, which waits for that row's deletion. It is site time, with the long fence's allowance for jumps |
| Who are the arbiters? | Four of each 256 agents, far apart in the list of nodes. Two are relays already. A share keeps its own three, so there is no change of the set. Those that have been silent for the node timeout are left out |
| What is a quorum of two? | One. A freeze in an outage is worse than a long wait, so the leader needs both |
| What if too few can be reached? | The leader switches the short fence off, by a numbered turn. It is switched on again when they return, and counts once the watchdog has confirmed that |
| `no_requeue`? | It has no short fence, since no attempt waits for it |

We first meant to switch off by one long renewal, with no turns. A fence could then only grow, so after one machine of two had rebooted, the other's death would have cost 12 minutes for the next 12 minutes.

## What it costs

- A machine that is cut off, or whose agent is down, freezes its jobs after 2 minutes and not 12. A job that would have finished in between, and left a receipt, now runs again.
- A paused machine meets the overlap of up to 1 s as it wakes (E3) after a pause of 2 minutes, and not 12. One whose clock stood still now runs on for at most 2 minutes if it reaches nobody.
- In an outage, a machine that also loses its agent or two arbiters for the node timeout is frozen until the end. Agents keep each other's addresses and their own ports in a file, so a restart costs nothing.
- Two arbiters, or a relay, that lie can keep a machine which is cut off from its schedulers running until its long fence. They need root on those nodes.
- An arbiter that has been replaced while its old machine lives on, and still reaches the ward, could vouch unknown to the leader. The promise assumes one agent for each node.

## Figures

These are single runs on real processes, with a network namespace for each machine, on a host with a load average of over 100.

| Case | Before | After |
| --- | --- | --- |
| A workflow of 16 + 4 nodes loses the script's machine, by default | 728 s | 126 s |
| One of 5 + 2 nodes, with a timeout of 30 s | | 35 s |
| With that timeout, a machine of four is unplugged, and a replica is killed 12 s later | | frozen at 30.6 s, and running again at 34.7 s |
| The same for one of two behind relays | | 29.6 s and 35.7 s |
| No schedulers for three timeouts or more, while every agent is killed and restarted in turn | | nothing frozen |

In the simulator, with a timeout of 30 s, 32 of 100,000 machines died together, an arbiter and two relays among them. A job of 50,000 nodes ran again 36.5 s later.

`check run --plan machines --own-agents --relays --for 420s` judged 6,404 jobs at a load average of 200 to 400. It failed one rule, as 151 of 72,825 answers took over 2 s. We did not repeat it on a quiet host.

| Packets a second for each of 12 agents, over 2 minutes | Before | With keepalives each 30 s | Each 10 minutes |
| --- | --- | --- | --- |
| idle | 15.99 | 17.17 | 16.07 |
| each with a job | 15.73 | 16.90 | 16.35 |
| idle, behind relays | 4.91 | 5.78 | 5.29 |
| each with a job, behind relays | 4.72 | 5.38 | 5.50 |

We had counted only messages, and so missed the kernel's probes of the new connections. The last row is 17% up. In so small a cluster three of 12 agents also keep new connections to the replicas, where a large one has two in 256.

**A hole that reading found.** The parent let epilogs run once a silent piece's limit had passed, if the silence was too short for a freeze. That time is now the short fence's.

## What the judges leave loose

The audit and the outside check do not know who a job's arbiters are. In an outage of the schedulers they excuse a freeze if its own agent is away, or any two others, or any one in a cluster of three or fewer.
Only the explorer's bit 39 and the scenarios demand the time bound, and the other judges still allow 15 minutes. Tests on real processes that shorten the node timeout run without arbiters, but for one, since they look at a fence that must stand meanwhile.

## Slurm is not done

A Slurm piece's other nodes already stop at the node timeout. Its first node keeps a fence of 11 minutes, which the bridge or the controller puts off. The controller cannot be an arbiter, since it does not say when it last answered a node.
The guards can: each knows when it last heard its pilot, and already calls the bridge when it does not. The pilot would take their beats for vouches, and a piece of one node would wait as now.

## What the model and the explorer say

`model/arbiters.pml` has one to three arbiters, any number of restarts, sessions and leaders, and two changes of turn. It has no violation in 309,605 states, and each of its ten planted bugs is found.
The first model kept absolute times and messages in flight, and did not end in 200 s. Delivering a vouch at once is the worst case for safety, so the messages went, and deadlines became the ticks that are left.

The explorer's bit 39 adds what the model lacks: relays, drifting clocks, cuts in one direction, and a deposed leader that wakes beside the machine. It holds each run to the time bound, or to no freeze, where those are promised.
It catches a leader that does not await vouches, and a vouch that thaws, within seven seeds, and arbiters that never refuse within 26. A search of a few minutes did not catch heartbeats that count without a confirmed leader. By reading, a leader that wakes has lost its session, and cannot get the order out that would let the next one's heartbeats count.
