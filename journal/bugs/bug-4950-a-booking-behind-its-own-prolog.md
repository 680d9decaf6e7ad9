# An outage that ends in a booking's lead can still fail it

**Since fixed, as [E65](bug-E65-short-booking-loses-a-node.md).** It broke the promise that no job takes a booking's nodes. Nothing of the booking runs, and it is shown as `failed`, with the reason.

**Found by** `tutti explore --seed 1139162766842770`, in [the last run](../the-last-seeds.md).

**How it showed.** A booking has four of a cluster's five nodes from 74.446. The fifth is busy until 74.668.

| Time | What happens |
| --- | --- |
| 54.055 | The parent gives up the start, since the cluster is down |
| 66.665 | The cluster is back, within the lead. It still has the hold, and begins its prologs |
| 66.666 | The parent releases that hold, and asks again. One node is still in the prolog, so the booking is quoted 102.666 |
| 67.219 | An urgent workflow starts on another of the four |
| 67.345 | The prolog ends. Only three nodes are free, and the booking fails at its start |

**Cause.** [The earlier fix](bug-2200-outage-within-a-bookings-lead.md) quotes a booking its start only if its nodes are free now. Otherwise it is reserved at its first room,
though it can use no later start. The nodes that it needs for its own start are then not all kept.

**Experiments.** With a prolog of 0.03 s in place of 0.68 s, the booking starts on time and the seed passes. So it does if the urgent workflow has a late begin time.
None of 42 small scenarios of such an outage, with and without a rival, showed it. We did not find what they lack, so the test is the seed.

**Why it stays.** It was found too late to try a change of the planner. Two fixes are untried: keep every node that a granted booking could use until its start has passed,
or hand a released hold's prepared nodes to the same booking's next attempt.

**Test.** `TestSparesGiveWayToAnAcceptedBookingThatIsShort`.
