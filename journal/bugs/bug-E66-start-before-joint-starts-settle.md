# E66: a job started before the joint starts had settled

**Found** by [the plan's specification](../specifying-the-plan.md). On small busy sites, 13 starts in 1,712 put a higher entry off, by 28 hours in all.

**Cause.** We read five. In four, the surveys that followed an end were still going round, 25 ms apart, when the pass stopped waiting after 60 ms. So they were not within one message's delay.

**Fix.** The pass still runs then, but its jobs wait until the joint starts have settled, for up to 0.3 s. A further change in that time needs a further survey.

| What waits | Starts that did harm | Node time used by short workflows |
| --- | --- | --- |
| the pass, for 60 ms | 13 | 96.8% |
| for 0.3 s | 2 | 94.2% |
| for 1 s | 3 | 88.4% |
| **only its jobs, for 0.3 s** | 3, by 1.6 hours in all | 96.7% |

Each is one run. The second and third rows idle more than the brief's 5%.

**Cost.** A job may start 0.3 s later, on a cluster with waiting workflows and at most 256 entries.

**Still open.** Promises and moves wait only 60 ms, and 30 in 3,441 did harm, where 23 had. Nothing waits behind a longer queue. And [no cluster can know](../order-that-cannot-be-kept.md#a-stale-joint-start) of a change elsewhere in the last moment.

**Test:** `TestUnderChurnFewStartsDifferFromTheSpecifiedPlan`. `TestKnownALowerJobPassesAJointStartThatHasJustMoved` is expected to fail.
