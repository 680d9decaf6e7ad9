# The last seeds

**The question.** What does the explorer find on fresh seeds, once every known failure has been dealt with?

## The run

The seeds were fixed beforehand, and played once, on 82c7c659. A seed's high bits choose its features. Each of 26 ranges began at 990,000 plus these bits:

- none;
- each of 20, 22, 26, 29, 36, 37, 41, 42, 43, 46, 48, 50, 51, 52, 53, 54, 55 and 57;
- 36+42+43+50, 41+54, 41+42+50+52, 42+50+51+52, 46+48+53+54, 43+55+57 and 36+43+46+50+54.

| Clusters | Seeds of each range | In all | Failed |
| --- | --- | --- | --- |
| Tutti's own | 200 | 5,200 | 9 |
| `--slurm` | 60 | 1,560 | 0 |

A tenth failure came from 100 more seeds, with bits 42+43, which were played to try the first fix. It fails on 82c7c659 too.

## The product was wrong

| Seed | Cause | Harm | Now |
| --- | --- | --- | --- |
| 8796094012293 | A replacement had its node and had yet to start. A drain dismissed such a one, and a new window did not | It started on the window's node after that was acknowledged | Fixed in 4066a547 |
| 13194140523337, the tenth | An epilog was owed from a prolog's start or a run's. One that was set during a prolog was skipped if a stage-in followed, and no run | The next job had nodes that had not been tidied | Fixed |
| 1139162766842770 | After an outage a booking waited for its own dropped hold's prolog, and an urgent workflow took its node | The booking failed without a run | [Open](bugs/bug-4950-a-booking-behind-its-own-prolog.md) |
| 27373441486101421 | A workflow that a restored parent rebuilds lacks `keep_waiting` | A failed dependency cancelled it | [Since fixed](bugs/bug-4951-what-a-restored-parent-forgets.md) |
| 19219531973991374 | A cancelled piece's grace ended between the backup and the parent's loss | The bill was 72.1 node-seconds, and not 80.3 | [Since fixed](bugs/bug-4951-what-a-restored-parent-forgets.md) |

## The judge was wrong

No work was lost in these, and no answer was wrong.

| Seed | What happened | What the judge now allows |
| --- | --- | --- |
| 4398047501121 | A `no_requeue` piece's only machine died for good, so it stayed `unknown`, as the manual says | Once a site has run out of time, such a job is cancelled. The site then has 60 s to be idle |
| 8796094012359 | A booking lost its run, and room came only after its booked time | It may fail if it had no room in the last minute of that time |
| 18014398510472003 | A hold was dated by a cluster's restore, 31 ms before a start. The parent made it 13 ms after that start | The parent's own witness dates it |
| 19219531973991263 | The last piece completed behind a cut, and was cancelled 1.2 s later | The cancel stands if the cut lasted from before the end until the answer |
| 19219531973991358 | A requeue came after the backup, when the work had completed. The restored parent showed `completed` | A workflow may complete if the parent's backup lacks its requeue |

## A wrong guess

For 4398047501121 we first allowed the job its whole limit. It was still `unknown` then, and rightly: machines that are all silent may have frozen it.

## What it says

Five of the nine had a restore, and five were in the seven ranges that mix features. More seeds of those kinds would probably find more. The whole run was not repeated after the fixes.
Each of the ten seeds is now a test.
