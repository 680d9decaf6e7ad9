# A job whose start was confirmed passed its owner's earlier one

**Found by** another developer, which is a model, in the audit of three simulated days. It is a regression from [confirming starts](bug-1501-room-never-taken-lets-a-job-pass.md), and was never released.

**How it showed.** Of equal jobs of one owner, the first waited 6 s, or once 17 minutes, while the next started. One simulated day, the scenarios and 5,000 explorer seeds had all passed.

**Cause.** The two passes gave the first job different kinds of node, so it was held back. The starts behind it were judged each by itself.

**Fix.** A start that is held back holds back the later ones that could use its nodes, for up to 2 s. At first it held back all, [which made another bug worse](bug-1660-confirmation-starves-jobs.md).

**Test.** `TestNoJobStartsAheadOfOneThatAwaitsConfirmation`.

**What the planner's fixes cost together,** which are those of 1462 and of 1501 to 1509. These are three simulated days of Harrowgate, once for each seed, and the audit passed in all.

| Seed | Wait ratio, before and after | Points of utilisation lost on Basalt, before and after |
| --- | --- | --- |
| 1101 | 1.00, 1.02 | 0.36, 0.62 |
| 1102 | 0.92, 0.88 | 0.46, 0.65 |
| 1103 | 0.90, 0.87 | 0.95, 0.76 |

With all the later fixes, at 08073dc, the ratio was 1.06, 0.85 and 1.00 on those seeds, and Basalt lost 0.37, 0.44 and 0.72 points. Six builds gave from 1.00 to 1.10 on the first seed, so one run says little.
