# The start gate, from the child down

## The problem

The parent's go has to become a start on up to thousands of agents, within a few
seconds of T or not at all, while leaders change, sessions drop, and agents pause
or restart. No node may be given out twice meanwhile. The design fixed the outline:
arm, a deadline on each agent's own clock, and leases. This file is about what it
left open. Unless a figure is given, an option was weighed on paper and not built.

## The unit is a share, and it never changes

A share is some nodes of one run on one agent, with a number that is never reused.
The other option was to address a run on an agent, and edit its node list when a
node fails. Every order would then need a revision, because an old order could meet
a new list. With fixed shares a swap is "end one, make another", and repeating any
order is harmless. The cost: after a swap an agent can hold two shares of one piece.
The record builder had assumed one, and paired ends with the wrong starts.

Share numbers count up from a random number that each leader draws. A counter in a
row would come back with an old disk, and name two shares alike.

## Windows

An agent's reading m, received at site time r, gives a window that opens at
m + (T - r). Any delay makes it early, never late.

- **Slow round trips.** The first rule was to arm again whenever the trip took over
  400 ms. But the order to arm waits for a commit, and a disk that takes half a second
  to sync would then stop every workflow. The tolerance now grows with each try, to
  1.2 s, which is still inside the 2 s for which the nodes are held before T.
- **Ordinary jobs** use the same windows, from the agent's latest reading, so they cost
  no extra round trip. Idle agents are asked for a reading each minute to bound drift.
- **Swaps continue after go.** Go arrives milliseconds after ready, and T two seconds
  after that. Swapping only before go would cover almost none of the time at risk.

## What is saved

One row for each run would be rewritten whole whenever one of 6,000 agents answered.
So shares are rows of their own, and a run keeps counts of shares that are unarmed,
unstarted or at the least lease. Leases are not saved at each step. The row holds a
bound that grows fourfold, which is all a new leader needs to know when a silent
piece is surely dead. 99 steps write at most 4 rows.

`go test ./internal/scheduling/fleet -bench .`, on 100,000 nodes, 6,250 agents and 25,000 runs,
on a busy 32-core EPYC. The times include the agents and the encoding of rows.

| work | time |
| --- | --- |
| a four-node job, from launch to forgotten | 37 µs |
| arm, start, lease and kill 30,000 nodes | 100 ms |
| load every row, and take every inventory | 250 ms |

## Time ends runs, and only words free nodes

These are two questions, and keeping them apart removed most special cases. A run on
a silent agent is written off by time. Its nodes need no tombstone, because a silent
agent's nodes are never free, and its next inventory shows whatever is still there.
The same path covers a scheduler with an empty disk: an unknown share that is going
keeps its nodes until it ends by itself.

One case is left unsolved. If a script exits while another of its nodes is silent,
the job does not finish until its limit. Ending it at once would need a saved order
to kill that share when its agent returns.

## What the tests found

A seeded test runs the fleet and real agents through cuts, pauses, restarts, node
failures and failovers, and holds what the fleet said against what the agents did.

1. Two of the first 400 seeds reported "not started" for a job that had run. One share
   had completed, the leader had changed, and another share then missed its window.
   That a share had run was known only in memory. It is now saved. 10,000 seeds then passed.
2. A directed test gave a new leader a clock that had stood still for 7 s. The window
   was replayed correctly, and the agent refused it. But the fleet took the refusal for
   a lost node, swapped the share, and computed a new window on its wrong clock. So
   "never recompute" had a back door. A share whose window has closed on its agent's
   clock is now never replaced, and a new leader opens no window for an inherited run
   until its clock is in step with the parent's.

Eight bugs were then planted, one at a time:

| bug | seeds that failed, of 400 | directed tests that failed |
| --- | --- | --- |
| no start deadline | 239 | 2 |
| a lease that never ends | 236 | 0 |
| a silent share counts as dead once killed | 227 | 3 |
| a start is replayed to a restarted agent | 84 | 0 |
| the lease bound is not loaded | 5 | 1 |
| an unknown share's nodes are reused | 0 | 2 |
| a silent agent's nodes are free | 0 | 2 |
| the window is recomputed when it is replayed | 0 | 0 |

The last one got through because the 7 s test also let the arming lapse, which hid
it. The test gained a 6.2 s case, which catches it. The seeded test has no wrong
leader clocks, and the agent's own refusal of busy nodes hides the two before it.
