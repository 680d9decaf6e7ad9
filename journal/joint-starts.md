# Reserving a waiting workflow at its joint start

## The problem

A part whose turn had come before its partners' kept no nodes, and a narrow part never kept any. One job of priority 0 on one node delayed
a workflow of priority 100 from 2 h to 24 h, with no fault. Our audit could not see it, since it replanned what the pass said was reserved.

## Options

**Each part at its own earliest start.** Tried in `waiting-for-a-turn.md`. It idles nodes for as long as the partner waits.

**Openings from a plan that ignores waiting workflows.** No feedback, so no chasing. Rejected on paper: behind another waiting workflow
the joint start is too early, and a third cluster idles for it. If instead the others are laid at their own earliest starts it is too late,
and protects nothing.

**Openings from the real plan.** Chosen. Each child lists where each waiting part fits at its rank, whatever its own joint start. The parent
takes the first common instant.

The openings of a deep part need a whole plan, so they come from a snapshot, in the background. The cost goes by how often each depth is surveyed:

| time for each entry, depths | CPU for a simulated hour of Harrowgate, surveys only |
| --- | --- |
| 30 ms; 512, 4,096, all within 5 min | 3.2 s |
| 60 ms; 512, 4,096, all within 15 min | 1.6 s |
| 120 ms; 256, 2,048, all within 15 min | not timed there; 1.9 s on twelve small clusters, whose whole hour had cost 0.7 s |
| **250 ms for 256, and 500 ms for all within 15 min** | a third of that |

Until a survey has a new part, the estimate in its first quote stands in. Waiting for the survey would have had its partner reserved at its own
earliest start for minutes. In a short queue, or for admin priority, the rough estimate can be far too late, so there the parent does wait.

## Circles

Two workflows in opposite orders do not drift off for ever, as we had expected. An opening ignores the workflow's own joint start, so both
jump back and forth, and half the time neither protects the first slot. Three in a ring do the same even if they move one at a time.

- *Ignore all younger workflows* breaks every circle, but also the plain case of a younger one that rightly ranks higher.
- *Merge the clusters' orders in the parent* means sending thousands of ranks that change with every job that ends.
- **Find circles as they happen.** A part that no longer fits at its joint start names the waiting workflows in its way. When those edges close
  a circle, the one that pushed the oldest is planned behind it for ten minutes.

The first version named every overlapping reservation, at any depth. On Harrowgate 50 to 130 parts a cluster then stood behind another, and looking
them up was a sixth of the run. Deep starts shift with every job that ends, so those circles were noise. Now only the first 256 entries name
rivals, and only those that must all go.

## What it cost

Three days of Harrowgate, new seeds, beside the same trace uncoupled. This is the first version, before the surveys were thinned and the pass rewritten.

| seed | wait ratio before | after | worst cluster before, points | after |
| --- | --- | --- | --- | --- |
| 701 | 1.02 | 1.08 | -0.36 | -0.36 |
| 702 | 0.91 | 0.99 | -0.78 | -0.59 |
| 703 | 0.95 | 1.04 | -0.99 | -0.68 |

So utilisation did not suffer, and workflows wait about 8% longer. The likely cause is that a workflow whose partners are ready used to take the room of a
higher one whose partners were not, which is the very overtaking that promise 4 forbids.

## The other ways to lose a place

- **A displaced part left the queue** for the round trip until the parent asked again. Now the child keeps it, and queues a lost attempt's part again in
  the batch in which its nodes come free. That can cross the workflow's end, so the parent withdraws any part that a survey names and it does not know.
- **That part could let a job be overtaken.** A script that fails may have lost a partner, so its part is queued too, and mostly for nothing. On the KTH log one pushed
  a job back for 0.4 ms, and a lower job took the room. Starting nothing until the parent's verdict would stall backfill for a partner's 5 s of grace. Instead the next
  64 entries also keep the start that they would have without the part.
- **A new leader has no waiting parts,** since they are not saved. Saving them would add a write to every ask. It now waits up to 1.5 s for the parent, and only if a flag
  says that there were any.
- **An arrival that could not start skipped the pass.** It can push a wide job later, and so free room now. So can decay, and a backfilled job's effect on its owner's rank.

## Absent nodes

**Count them as capacity from a moment on.** The obvious design, and wrong. A high job is then planned on nodes that may never return, and a low job takes the real
ones that it would otherwise have had. A hold loses its nodes in the same way.

**Two plans, and start only what both start.** Right, but the plans differ all over a saturated cluster, so most backfill would stop whenever any node is away.

**Loans.** Chosen. An entry keeps its real reserved start. If absent nodes would let it start sooner, it also keeps the rest of what it would need then.
Each absent node is lent to one entry at a time, or every job of two nodes would reserve twice.

The explorer's long queues found two faults in that. The hoped-for start is always a second away, so it slips, and a lower hold that was booked just behind it
then took its place. It now keeps room up to the end of the absence. The partners of such a part slip too, and needed the same. That in turn promised fixed
starts twelve minutes out, so those now wait to see.

A joint start that slips also made the child and the parent trade surveys and aims ten times a second. Starts within 5 s of now are now all the same to the parent.

## How old a joint start may be

The cadence above was chosen for the simulator's sake, and real sites had it too: 48 s for the front, and 15 minutes for the rest. A deep job that backfills
is planned below deep parts, so a joint start that has since fallen can cost a workflow its nodes.

- *Survey only what can affect a start.* Rejected on paper. A backfilled job may last a day, and the fall happens on the partner's cluster, which cannot know
  what this one is about to start. That leaves every part within a day of its opening.
- *Ask for a fresh joint start before a backfill.* It puts a round trip and a partner's survey before ordinary starts, which must go on without a parent.
- **Survey often.** Planning an entry takes 1 to 2 µs, so one survey for each 0.5 ms of depth is under 1% of a core. There are now four depths. The first 256 are at most 1 s old,
  16,000 are 8 s, and Basalt's 24,000 are 12 s. Each depth runs by itself, since with 250 kinds the deepest takes minutes, and had kept the front waiting.

A direct simulation keeps the old cadence. At the new one, the deepest survey alone would run 75 times as often, and surveys already take a tenth of a simulated hour's CPU.
So its joint starts are older than a real site's. We forced the new cadence on it for six hours of two seeds, which took about 20 minutes each in place of half a minute:

| seed | wait ratio, old cadence | new | points lost on Basalt and Corvid, old | new |
| --- | --- | --- | --- | --- |
| 861 | 1.03 | 0.93 | 0.01, 0.11 | -0.05, 0.32 |
| 862 | 0.94 | 0.92 | 0.11, 0.24 | 0.48, 0.48 |

Fresh joint starts seem to shorten waits a little and cost a little room. Two short runs do not settle that.
