# A part displaced holds at a start that it could not have

**Found by** a tester (a model), on real processes.

**How it showed.** A workflow of priority 10 waited 25 h behind a hold of priority 0. Another took the nodes of a fixed start, and was then promised
a start the next day.

**Cause.** A part's reserved start had three versions. Passes reserved it at its joint start. The trial, which displaces holds, planned it only while it was being
asked about, and then at its own earliest start. Its quotes and openings lay behind the lower holds. If its own earliest start touched a hold it took that, whatever its
partners could do. If not, it was promised a start behind the hold.

**Fix.** There is one start, the joint one.

- Quotes and openings are made without lower holds, so the joint start is that of the part's rank.
- Passes, surveys and the trial all reserve a part there, over any lower hold.
- A hold is displaced when the parent asks for nodes that it has, or by the trial at a waiting part's joint start or a job's earliest. All three put the lower holds back one
  at a time, the dearest first, and displace only those beside which the entry does not fit. Spares and fallbacks go through the same step, in place of two more trials.

A part's first joint start may rest on estimates, so it displaces after 2 s unless the hold would be armed before then. A joint start that has come slips with the clock,
and would displace whatever was put just behind it. So it is asked for instead.

**Tests.** `TestAHoldYieldsToAHigherWorkflowAtItsJointStart` and `TestAHoldStaysIfAHigherWorkflowCannotUseItsNodes`. `TestAtRestEveryStartIsThatOfAPlanByPriority`
plays random submissions, holds, releases, limits, priorities and lost leaders, and after each compares the site with a plan of its own. No hold may delay a higher priority, none
may be lost that still fits, every job's reserved start must match, and with no input nothing is displaced. Without the fix 8 of its 24 seeds fail. With it, 400 passed.

**Cost.** A quote for a part above the lowest hold lifts every lower hold, and so does its survey. A hold can be lost to a round that a partner then refuses.
One simulated day of Harrowgate (seed 1101, one run each), before and after this change and those that came with it:

| | before | after |
| --- | --- | --- |
| workflows' mean wait over uncoupled | 0.93 | 0.95 |
| the same for the 2,000 in ensembles | 0.98 | 1.17 |
| new ordinary jobs' | 0.92 | 0.93 |
| points of utilisation lost on Basalt, Corvid, Fenwick, Tern | 0.38, 0.63, 0.21, -0.05 | 0.42, 0.26, 0.54, 0.15 |
| promises lost to a priority | 8 | 11 |

The ensembles' figure ranged from 0.82 to 1.14 over five seeds before, so one seed does not show whether it has changed.

**What failed.** Four of 3,500 explorer seeds then failed the audit's check of passes. A sample of a pass listed both a lower hold and the part that was reserved over it, so the
audit found no room for a higher job that had some. A sample now has only what the part keeps beside the hold. The audit is unchanged, and those seeds are `TestPassesThatReserveOverLowerHolds`.

**What was dropped.** Putting off a high part's first quote until a survey had shown its joint start would have left quotes alone. But no urgent workflow on a busy site
would then have been promised at once.
