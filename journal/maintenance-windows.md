# Maintenance windows on some of a class's nodes

## The problem

The plan counts free nodes of each class, and names them only at a start. A window is about named nodes. The obvious
move, to reserve its count in the plan and avoid its nodes when naming, is wrong. Take 16 nodes, with 8 busy for two
minutes and the other 8 in a window an hour away. A day-long job on 8 nodes fits by count, now and throughout, but the
only nodes that it could have now are the window's. For an ordinary job that is a start that fails again and again. For
a hold it is a promise that cannot be kept.

## Options

| option | |
| --- | --- |
| reserve a count, and name with care | Wrong, as above. Careful naming makes it rarer and no more. Not built. Without even the care, the explorer catches it at its eighth seed with upkeep, and it stays as a planted bug. |
| drain the nodes one longest limit before the window | Right, and needs no code, but strands them. Measured below. |
| make each window's nodes a class of their own | Right. But a queued job holds its list of classes, followers keep a million of them loaded, and forecasts read them on other goroutines. Each booking would rewrite all of that. Not built. |
| divide the counts, and not the classes (chosen) | The same, with the division inside the timeline. |

A *lot* is the nodes of one class that are in the same windows. Its nodes are as good as each other at all times, so
what fits by count can be named, and the code that names nodes needs to know nothing of windows. Jobs still ask for
classes, and the timeline turns those into lots at each search. With no window, or only windows that cover whole
classes, a lot is a class and the cost is one test for nil.

A booking lays the runs down again, and fits each hold into the heirs of its lots in order of start. Only then does a
hold that failed look at other lots, so that it cannot take the room of one that was not touched. A drain uses the same
code. A drained node that is still busy leaves its run's count at once, or the plan would expect it back.

## What it costs

`tutti sim`, two days of Harrowgate with a full queue, and 2,000 of Basalt's 6,000 nodes closed from hour 30 to 34.
The share of the node-hours outside the window that were used, for seeds 1, 2 and 3:

| | |
| --- | --- |
| no window | 97.8%, 97.5%, 97.8% |
| the nodes drained from hour 6 | 82.2%, 82.8%, 81.9% |
| lots, with the window's nodes taken first (chosen) | 96.9%, 97.3%, 96.8% |
| lots, with them taken last (one comparison reversed in `newCalendar`) | 97.6%, 97.3%, 97.1% |

We were sure that taking them first would win, since it leaves the other nodes to long jobs. On a full cluster it lost
by about 0.3 points. At 70% load, over nine seeds, it gave the shorter mean wait on Basalt in six: 128 s against 156 s
over all, with single seeds anywhere from 1 s to 482 s. So the figures do not decide it. We kept it because its failures
are the less visible: the other way, a short job on an idle cluster can take the only nodes that a long one could use.

Each lot slows every search. Three simulated hours took 7.2 s of CPU with no window, 10.9 s with 8 staggered ones and
17.9 s with 40. Two days with 40 were stopped unfinished after five times as long as with one. Hence the limit of 64.
On real processes, on a busy machine, with 60 workflows a second for 40 s, a promise took 8.5 ms at the median with no
window, 10.4 ms with one and 18.6 ms with 40. The p99 of the answer `waiting` was 14, 16 and 18 ms.

## What we got wrong

- A drained node first counted as down, with a warning. `tutti up` waits until nothing is down, so a site with one
  drained node could not be started again. The first test on real processes found it.
- A window was deleted when site time passed its end. In explorer seed 33744, a cluster boots with every wall clock five
  minutes fast, guesses the time from them, and deletes a window that has not begun. Four seconds later its clock is put
  right, but the window is gone. It had passed 6,400 seeds by then. Now no window is deleted on a guessed clock, and
  until the clock is seen to agree with the parent's, nodes with any window are closed. That can idle a cluster that
  boots while the parent is away, which we prefer to a job on nodes whose power is being cut.

## Left as it is

An armed workflow that overlaps a new window is reported and not released, though it has not started. The parent may
have told its partners to go, and releasing it would start them alone.

Holds are fitted greedily. A cleverer choice of lots could sometimes keep a promise that now negotiates again.
