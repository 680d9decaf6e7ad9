# Many starts at once

**The problem.** 50,000 workflows of two pieces asked for one `begin` time, 15 s ahead, on two idle clusters with room for all. At afbd277e, 58% started within 5 s of it, and 768 lost an attempt.

We guessed that arming and go were too slow. They were not: 32,000 that had a promise started with a median of 6 ms. Profiles showed three other causes.

1. **Promising stopped at about 5,400.** A pass that quotes visited every hold ahead of the ask, ran out of its slice, and put the ask off. Only long passes reached the rest.
2. **Each of those walked the queue for a forecast.** The budget for that did not count holds. It took 45% of a child's loop.
3. **Leases starved later starts.** A limit of ten minutes takes 30 extensions, and each was sent as soon as the last was answered. For 30,000 workflows that kept the schedulers busy.

## What was tried

Each row is one run on real processes, on a machine with a load of about 100 on 32 cores. Rows from the second on count a sample of 2,500, and have 0fb574e2.

| | promised in the answer | within 5 s | lost an attempt |
| --- | --- | --- | --- |
| bf44c832, whose long passes sent no nudges | 5,347 | 11% | 0 |
| with the nudges | 4,869 | 62% | 0 |
| skip holds that cannot move, after the first 6,000 | 17,603 | 58% | 2.8% |
| and narrow the walk to the rest, and count the forecasts' walks | 27,428 | 59% | 8.6% |
| **walk them all, outside the slice; count the forecasts' walks; bound the starts; pace the leases** | 50,000 | 95% | 0 |

Skipping saved little, since a skipped entry below an account still turns two heaps. Narrowing ranks each ask against 50 users' queues. Both also ended the front of the queue early.
Neither was committed. A plain walk takes about 100 ns for each hold, and changes no answer.

**The bound** is 40,000 pieces in 2 s. A workflow past it is promised a start 2 s later, and told why. 65,000 were armed in 2 s on the crowded machine, and a third is left for leases.
**The pace** is 2,048 pieces for each beat of 200 ms. None waits for over 2.6 s, so two minutes still earn a lease that outlasts ten. The three were measured only together.

On a quiet machine with 32 cores, two runs promised all 50,000 in 5 s, and lost no attempt. The last started 4.6 and 4.9 s after the asked time, and none more than 0.7 and 1.5 s after its promise.
A third run, on a host that withheld 219 core-seconds, did not finish in the 85 s that we allowed, and left no output. Nor did any of the three at afbd277e.

**What stays.** Bookings and ordinary jobs count toward the bound, and are not held to it. It is a constant, and knows nothing of the schedulers' machines or of the size of scripts.
Past about 60,000 such workflows, starts are 5 s or more after their begin time. Those holds may move, so passes visit them in full again. We ran nothing that large.

## A rush leaves a few behind

After 18 s of zero-length workflows at afbd277e, 240 were unfinished 20 s later, on an idle site. Those that we read were promised a start half an hour off. That is
[the rest after a failed move](bugs/bug-1543-hold-rests-on-an-idle-site.md), as far as we can tell from outside. A resting part now looks every 5 s for idle nodes on which it could start at once. Three runs then left none of 166,694.
