# Room that is not decided

## The problem

A pass reserved room that a workflow might never take. That pushed higher jobs back and [opened false gaps](bugs/bug-1501-room-never-taken-lets-a-job-pass.md), so a second pass confirmed each start.
It gave up on deep jobs, and after 2 s on those that needed other nodes. A part with no joint start was reserved from now, which moved other workflows on third clusters.

## The design

- A pass either quotes or starts jobs. One that quotes reserves undecided room as before, since two quotes must not show the same nodes.
- One that starts jobs has only decided room in its line. The rest vetoes a start that would take it, and the job keeps its reserved start meanwhile. No timer is needed: a stream of workflows holds a job back only while they want its very nodes.
- Aims are numbered, and surveys say which they have heard. A new joint start counts once every cluster has surveyed with no change, or after 2 s, since a busy site is never still.
- A first joint start is made from the quotes. If they are exact, it counts against later quotes as a hold does, and those wait for it only if they have no room to spare.

That replaced the second pass, the two starts that jobs kept behind a presumed part, and the parent's list of newcomers.

## Numbers

`agree-far` for 20 s in the simulator's full mode, on seeds 1 to 3. The rows are of different commits, so each variant is to be compared with the row above it that is not indented.

| | Jobs started | Workflows started |
| --- | --- | --- |
| afbd277e | 183, 196, 154 | 270, 303, 176 |
| ... with no second pass | 309, 322, 212 | 210, 301, 172 |
| vetoes, d5b0f07e | 149, 147, 126 | 241, 289, 191 |
| ... that are never cast | 598, 662, 542 | 82, 75, 56 |
| with moves from surveys | 226, 234, 209 | 228, 310, 121 |
| ... with no veto for the sum of several workflows | 231, 238, 199 | 209, 283, 103 |
| ... with none for new joint starts | 236, 251, 187 | 207, 270, 149 |
| ... with another pass 20 ms after a veto | 250, 264, 241 | 216, 233, 162 |
| ... with a margin for each step of a span, which we kept | 287, 331, 247 | 195, 227, 139 |
| all of it, with the new ranks of holds, 459491b8 | 216, 256, 162 | 213, 270, 177 |

We had expected to win back the third of all starts that the second pass cost. 19% more jobs start, and 12% fewer workflows. The clusters are 97% busy in every row that keeps the order,
so that third was not idle nodes: it was lower jobs taking the room of higher entries.

The time to agree on T could not be told apart on a shared host, where the p99 of `sustained-far` was 86 to 309 ms for afbd277e alone. Passes cost about twice the CPU that they did, in one profile of a direct simulation.
A fifth of that lays undecided room down for a look, and about half of their work was in passes that looked in vain for deep holds, which we then cut back.

**A loss,** since [won back](rest-after-a-failed-move.md). With 20,000 workflows of 10 s waiting for three clusters of 1,000 nodes, on real processes, afbd277e used 86% of node time in two runs. We used 74%.
Each figure that follows is one run on a shared host. It was 71% until a pass with no job to start took the latest joint starts as settled, and 81% if they always count at once, which lets lower jobs pass.
So they were the main suspect. No site order gave 68%, the old ranks of holds 66%, and moves that ignore undecided room 64%. Not waiting in a survey for a part that has sunk since its aim gave 67%.

## What failed

- **A long pass that sent its findings only with a start** (39b24d71). Its nudges were lost, and that load stalled. No scenario, explorer seed or simulation showed it.
  A scenario for it failed even with the fix, for an older cause: a long pass that was not sure of a part's start passed it over, and was never made again with more caution.
- **A veto with no end.** A booking that the parent has yet to accept outlasts an outage, and so did its veto. The job that it held back kept idle nodes from shorter jobs. Such a booking now counts as decided after 25 s.
- **A veto that left no trace.** The vetoed job's own reserved start overbooked the room, and an equal job behind it then seemed not to be to blame. The audit found that in four runs of five.
- **Asking again** when a first joint start was in the way. At 400 workflows a second on a slow host, agreement took 3.8 rounds.
- **Nudging for every hold from surveys.** They have no undecided room, so a nudge could be in vain, and the hold then rested. They now nudge only for holds that passes do not reach.
- **A veto for the part that alone sets its joint start,** after an early end on its own cluster (468c9ea7). Under churn, starts that harmed a higher workflow fell from 21 to 16 in 1,165, and such promises did not fall. That was not worth a field in each aim.

## Slips

A run that outstays its limit can push a job into a hold that was promised around it. The job then waits for the whole workflow. Either the order or the appointment must give.

We built the other choice (c765f96c): the cluster noted its first reserved starts as an overstay began, and when that ended, lower holds yielded if a job would lose more than the overstay had lasted.
In 4.5 simulated hours with 89 silent failures among 192 nodes, 25 faults of processes and jobs a tenth of the usual length, 7 overstays broke 1 promise of 746. In 400 explorer seeds it never came up.
So it is rare, and so is the harm that it prevents. We took it out (8bd2f1f8):

- Neither judge can tell this cause. The one loss was not reported as unexplained, so the audit put it down to something else. The outside check cannot see reserved starts, and would have to excuse any loss after any silence.
- A silence of seconds could cost a promise that was hours away, on all of its clusters. Someone may have arranged their day by that, and nobody is promised a reserved start.
- The notes were lost with a leader, and did not cover waiting workflows, so the order could not be promised either.

An admin who wants the job first raises its priority.

## A submitter's wait

A round with no room to spare waits for the earlier ones on its clusters, even if a submitter is waiting for it. Otherwise it would take room from a higher workflow that came a moment before.
That takes as long as the earlier one's slowest quote, and at most 0.5 s if a cluster has just gone silent. Later rounds do not add to it. The quoted start is kept for 1 s, so it is not lost.

## What stays

A pass sends nothing, but it still changes parts' states as it goes. Rounds still wait for each other's quotes, for the sake of fixed starts. Behind a long queue a first joint start rests on a rough estimate.
