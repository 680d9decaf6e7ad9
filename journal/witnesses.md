# Witnesses for a silent machine

This is a design with a model, `model/witness.pml`. The program does not have it yet.

## The problem

A workflow that loses a node in silence runs again after 728 s, and its other nodes idle meanwhile. The wait is the fence's: a machine cannot tell its own isolation from an outage of its schedulers, and ten minutes of outage must freeze nothing.
The aim is `node_timeout` and 10 s.

## Options

| Option | Verdict |
| --- | --- |
| A shorter fence | Every outage of the schedulers that is longer freezes the whole cluster |
| Run again without waiting, as Slurm does | Two attempts can overlap |
| Witnesses that save each refusal on disk | An agent may come back with an empty or old disk, and would vouch again. It would have to ask a scheduler anyway |
| **Witnesses with no disk** | Chosen |

## The design

A machine runs its jobs while it is inside its fence, as now, *and* has a short lease of about `node_timeout`. Its scheduler renews that with its heartbeats. If a renewal is late, the machine asks its witnesses, which are up to three other agents, and a majority's word counts as a renewal. So an idle cluster sends nothing new.

To give a machine up, the leader:

1. commits that the machine is revoked, and renews no more;
2. asks the witnesses to stop, until those that have answered leave no majority. Each says how much is left of its last grant;
3. waits out the longest of those, and its own last renewal.

A dead machine has asked for nothing since it died, so the wait ends one lease after its death. A machine that is cut off only from its schedulers costs a second lease, unless it confirms through a witness that it has stopped.

**No witnesses is today's rule.** A machine with an empty set needs no short lease, and is given up only at its fence. That serves a cluster of one machine, and one of two whose other machine is down.

## What the model says

It has three witnesses, any number of restarts and changes of leader, and one change of the set. The design has no violation in 418,500 states with a lease of one tick, and in 6.7 million with two. Each of eleven safeguards is needed. Four were not in the design as first argued:

- **A witness that starts vouches for nobody** until a scheduler has told it who is revoked. Asked about its last grant, it answers as if it had made one at its start. The price is that a witness which restarts during an outage is no use until that ends. A majority of three allows for one.
- **That news, and each renewal, must be a confirmed read.** Today a leader's messages wait only for its earlier writes, so a deposed leader that wakes can still send them.
- **A new leader counts a whole lease from its own start.** Site time could tell it when the machine fell silent, but safety may not rest on that. So a change of leader in the middle of the wait begins it again.
- **During a change of witnesses, both sets must be stopped,** until the machine has confirmed the new one.

## What failed

The first model kept absolute times and messages in flight, and did not end in 200 s. Delivering a grant at once is the worst case for safety, so the messages went, and deadlines became the ticks that are left.

## Left for the explorer

Clocks that run at different rates, relays, a machine that is taken back after it was revoked, and which agents make good witnesses. They should not share a rack with the machine, and no agent should witness for more than a few.
