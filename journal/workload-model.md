# The workload model

## The problem

Policy is judged on Harrowgate kept saturated for days: 40,000 queued, and 300 workflows an hour. No public log has coupled
workflows on such a site, so the traces are generated. A careless generator decides the result. If the queue drains, coupling
looks free because there is room. If the load differs by seed, so does every comparison.

The distributions (Zipf users, Pareto sizes that favour powers of two, round limits, about 40% of a limit used) are chosen to be
plausible. They are not fitted to a log. What was measured is whether the site stays saturated and the queue steady.

## Setting the load

| way of drawing arrivals | work offered to the four clusters |
| --- | --- |
| Poisson, at a rate from the mean of 100,000 sampled jobs | 91-113% over three days (two seeds); 56-86% over two compressed minutes |
| draw until a budget is spent, charging a job at most a fiftieth of it | 101-108% over three days; 205-222% over two compressed minutes |
| draw until a budget is spent, and leave out a batch that is over a tenth of it | 100% over three days; 100-102% over 30 compressed seconds |

I expected three days and 40,000 jobs to average out the tail. They do not: one job can be 1,500 nodes for a day. The cap in
the second way was meant to keep one such job from being the whole of a short trace, but the uncharged work doubled the load.
The third is exact. Its cost is that a short trace has more and smaller jobs than a long one: two minutes of the federation
have 2,424 ordinary arrivals, where the long-run rate gives about 400.

## Keeping the queue steady

With the load at 100%, the work in the queue is steady, but the number of jobs was not. Three days, uncoupled, seed 101:

| backlog | load | jobs queued at 0, 12, 24 and 72 h | Basalt busy |
| --- | --- | --- | --- |
| drawn like arrivals, users by Zipf 1.5 | 100% | 37,800, 32,200, 30,100, about 28,700 | 97.6% |
| the same, users by Zipf 2.2 | 100% | 37,900, 31,000, 29,900, 26,500 | 97.4% |
| the same, Zipf 1.5 | 125% | 37,700, 34,500, 33,600, 36,300 | 97.5% |
| nine in ten small, short jobs redrawn | 110% | 38,800, 39,300, 39,000, 39,600 | 97.6% |
| nine in ten small, short jobs redrawn | 100% | 38,900, 39,800, 39,200, 39,000 | 97.8% |

My first guess was fair-share: light users' jobs leave at once, so the backlog should lean further to busy users. That made it
worse. The cause is backfill, which takes jobs under 8 nodes and 2 hours out of the whole queue whoever owns them. They are many
and hold little work. A real queue has already lost them, so the backlog now starts that way. More load only hides the dip.

## What the wait ratio hides

A job that has not started counts with its wait so far. In a six-hour run, 79% of ordinary jobs had not started, so their p95
was six hours in both runs and the ratio exactly 1.00, whatever the policy. After three days it was still the length of the
run. The report therefore has rows for jobs that arrived after zero. A cancelled job's wait ends at the cancel's time in the
trace, which is the same in both runs. Leaving out only the jobs that were cancelled before starting would drop different jobs
from each.

## A check against a real log

KTH-SP2 on 100 nodes, as one user in submit order, gives 28,481 jobs (8 never ran) and a mean wait of 7,932 s. An independent
model of the same policy gives 7,936 s.

## Merging agents' runs

A piece spans agents, and each witnesses its own share. The record first joined shares that started and ended within a second.
The explorer then reported one node held twice, in three seeds of the first 1,100. The scheduler was right: one share ended
at 31.678 s, its node was reused, and the joined line ran on to another share's end at 31.708 s. A tolerance in the audit would
have hidden real overlaps of that size. Instead, shares are joined only if no other run or armed hold uses their nodes meanwhile.
