# How long a hold rests after a failed move

## The problem

With 20,000 workflows of 10 s and limits of 10 minutes waiting for three clusters of 1,000 nodes, a quarter of the nodes idled. The release before [undecided room](undecided-room.md) idled a sixth.

We played the load in the simulator's full mode, and counted the parts in each state. Nearly every start there is a move or a first hold in room that has just come free, and some moves find that another has had it.
Such a hold rested for a twentieth of its wait, which was 30 s. After half a minute, a third of all holds were resting. They ranked first and had every node from their T on, so nothing else fitted before them.

## Options

Percent of node time used, after the first 13 s. Each is one run, of c3b4075d with the change. The real processes had four cores of a shared host.

| | Simulated, 200 nodes a cluster | Simulated, 1,000 | Real, 1,000 |
| --- | --- | --- | --- |
| afbd277e | 84.2, in a shorter run | 85.9 | 83.6 |
| no change | 83.9 | 87.3 | 76.2 |
| passes look for every hold, however deep | | 87.3 | |
| only the clusters that had room rest, and the parent remembers their nudges (b60493bf) | 91.0 | 93.1 | |
| **the rest doubles from 0.25 s** | 92.1 | 94.4 | 90.2 |
| both of the last two | 92.2 | | |

We kept the doubling. It is one line, it lets no lower entry pass, and a hold whose gaps never line up makes at most eight tries more.
With the later work on the cost of margins, real processes used 93.3%, and afbd277e then used 80.5%.
Over two simulated days of ordinary work on three clusters of 300 nodes, with six seeds, nodes were 97.13% busy before and 97.19% after. Workflows waited 2.36 and 2.39 h, and new jobs 8.41 and 8.54 h. Each wait rose on three seeds and fell on three.

## Wrong guesses, and what is not known

- Unsettled joint starts were the suspect. To take them as settled while no job waits (c3b4075d) gains nothing once rests are short: 93.8% either way in the test of this load. We took that out.
- The simulator shows the old loss, but not the further one since afbd277e. That shows only where passes take real time, and they cost more: half of their CPU laid undecided room down for a look.
  A slower pass should make more moves fail, but we did not show that.
