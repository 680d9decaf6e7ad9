# Mending the simulator's judges

**The problem.** A model reviewer read the excuses that the audit and the explorer had gathered, and found several that could hide real harm.
Six fresh seeds failed untraced, and a plain `tutti explore` played none of the newer features, though most bugs lay where two of those meet.

## Mixed seeds

A seed's bits choose its features, and tests pin seeds by number. So the meaning of a seed was left alone, and a plain run now draws which seeds to play: each feature with a chance of 0.3.
Of the first 640, eight failed, all with a restore. CI plays 80, and checks that every pair of features meets in one.

## Excuses that were narrowed

| Excuse | Now |
| --- | --- |
| A restored parent may forget any requeue | Not one for which a piece was stopped, since that evidence outlasts the restore |
| Any failed prolog or epilog is a node's failure | The explorer fails one on whose nodes it laid no fault |
| Such a node is away for ever | Until it begins its next prolog. That too few nodes were left is still not demanded: running jobs may rightly have the others |
| Work may complete without a lost service | Only under `replace`, within its patience |
| One silence ends the check of caps, and one loss that of a reservation's size | Only the nodes that are away at that start are subtracted |
| Any fault or drain makes a stage-in free | Only a restore, or a fault of its cluster or nodes near it |
| The scripts of a known bug's test shrank from 1 MB to 400 kB | The old size is an expected failure again (E76) |

## Alarms that were false

I had expected the first two to be real: a piece that outlived its partner by 443 s, and a task that started before its predecessor had ended.

| Seed | What happened | The judge's mistake |
| --- | --- | --- |
| 156500224558081537 | The piece's machine was silent, and given up | Two silences were joined only if they named the same list of nodes |
| 163536961469224246 | The predecessor had completed, and the cluster had heard. The parent was then restored, and held it | It took that hold for "not ended" |
| 20270596437564777, 64462168317231187 | A start was promised for just after the stop | It waited only for running jobs |
| 18016597532738681 | A promise was made 6 ms after its host had lost its disks | The loss had to come after the promise |
| 162200024049126396 | A restored cluster killed a service, as the manual says | It read that as a dismissal |
| 4638991290729496776 | A job expired, came back in a restore, and was released | Expiry was final |
| 4672484613463998692 and three more | A release set apart a job whose slot was over | It expected every released job to run or fail. I first had the scheduler witness that hold, which changed nothing |
| 61159235321332307 | A cancel was granted while a completion was cut off | The audit allowed that, and the judge of restores did not |
| 70437463986720 | A job timed out in waiting for its needs | A second feature had raised its limit past its runtime, but not past its waits |

Seed 31877178551960219 no longer fails, and was not traced. Seeds 18025462413393985, 4573968372000503 and 45047197549846455 were real, and are fixed. The first is now held for a person, which the judge allows only if the lease ran out within 0.25 s of the work's end.

## What went wrong

My first sweep stopped at seed 640, just short of those with long queues. The default of 1,000 then stood still at 69%, in 10 GB:
a seed that played a restore still got the twelve days that bookings add to a long queue. The reviewer had warned of exactly that.

A second model read the new excuses, and found three wider than their cases. A service must now end as its cluster comes back, a released job must
really have been set apart, and an end counts as heard only if no outage stood in its way.
