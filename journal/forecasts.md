# Forecasting a start

The reserved start was 10 h wrong at the median for waiting workflows whose median wait was 32 minutes. It assumes that every job
runs to its limit and that none arrives. The aim was a likely start and a nine-in-ten bound that a scheduler learns as it runs.

Everything was tuned on Harrowgate seeds 11 to 14 (three days each) and on two logs, KTH-SP2 and COARE-Saliksik. A scratch build
dumped 50 features for each arrival, and candidates were replayed on those dumps in order of time. The figures here are from those
replays, on the planner before joint starts. [Forecasts](../docs/forecasts.md) has the figures from the real code and other seeds.
"Near" is the share within a factor of two, with ten minutes added to both sides, among jobs that started.

## How good can it be on a real log?

Most jobs of KTH-SP2 start at once, and any method gets those right. The other 10,660:

| method | median error |
| --- | --- |
| the reserved start | 35 min |
| 40% of it | 27 min |
| boosted trees on 38 features of the queue and its history, trained on earlier jobs | 27 min |
| the same with the rehearsals below among the features | 25 min |
| a rehearsal: one plan of the queue, with each job's runtime from its owner's last runs | 17.6 min |
| replaying every pass, planning by limits and ending by those runtimes | 16.4 min |
| the median of 15 such replays, with runtimes drawn at random | 16.0 min |
| a rehearsal with the true runtimes | 0 |

So the error is nearly all in the runtimes, and not in later arrivals or in the method. Four times better than the reserved start
would be 9 minutes, and nothing that lacks the runtimes came near. The single rehearsal has most of the gain at a hundredth of the
cost of the replays. Trees made it worse: it is often exact, and they blur it. So the model learns the *ratio* to a first guess,
with narrow bands near 1. It still costs KTH-SP2 two minutes, which is the price of a bound that holds on the other logs.

## The first guess on a large cluster

A rehearsal of 1,500 runs and 20,000 queued jobs cannot be part of a submission. The work ahead at the share of limits that runs use
was near for 47% of workflows' parts. Two things were missing.

- Short jobs pass the queue by backfill. For a heavy user with 40 h of work ahead, a 15-minute job started in a minute.
- But not past each other. A third of the waiting workflows are members of ensembles, and the last of 1,000 waits hours.

| guess | near: ordinary jobs | parts | members of ensembles |
| --- | --- | --- | --- |
| the work ahead | 72% | 47% | 59% |
| a product of powers of that, the owner's like work, limit and width | 69% | 57% | 76% |
| the work ahead, shrunk for short jobs, plus a multiple of the like work | 75% | 56% | 56% |
| the same, with the geometric mean of the like work and the rest | 75% | 61% | 76% |

These count a job that has not started as near if its guess is also past the stop. The last form was kept, with its three fitted weights
rounded. The geometric mean is a fit and not a theory: an owner's run of jobs goes more slowly the more others there are to take turns with.
The weights come from one generator, so on another site they are only where the learning starts.

## The learner

On a saturated cluster a third of the jobs never start, so a regression on those that did would be too hopeful. Quantile
regression with censoring can use only samples that are older than their forecast, so it cannot correct a guess that is far too
long. A hazard for each band of the ratio uses every second of every wait, and gives both quantiles from one model.

| model | workflows near | their bound held | ordinary jobs' error | COARE-Saliksik's error |
| --- | --- | --- | --- | --- |
| none: a fixed spread around the guess | 69% | 86% | 56 min | 3.95 h |
| tables of hazards, by 6 to 700 cells | 47 to 51% | 90 to 97% | 29 to 87 min | 4 to 88 h |
| a network with 24 hidden units | 51% | 86% | 20 min | 3.2 h |
| and lessons only from the recent past | 49% | 87% | 14 min | 3.1 h |
| a network whose hazards are drawn toward their first values | 69% | 88% | 18 min | 3.3 h |
| both | 71% | 91% | 16 min | 3.1 h |
| both, with 16 inputs in place of 22 (chosen) | 71% | 90% | 17 min | 2.9 h |

My first guess was that learning could only help. It made workflows far worse than no learning, in every form that I tried. Two causes:

- A trace's first hours are unlike the rest: all usage is zero, and the backlog starts at once. Waits then were 2 to 50 times the
  guess, and later a half to a fifth. So a lesson is now the part of a wait that lies within a random time before now.
- The network set hazards freely where it had seen nothing: in bands that no sample had reached, and for ensembles, of which a cluster
  sees one or two in three days. Weight decay did not cure that. A penalty on the outputs did. At 0.003 workflows were 65% near, at
  0.01 71%, and at 0.03 71% with ordinary jobs a third worse. It is 0.007.

Separate outputs for parts or for bursts, smoothing across bands, weighting thinned samples, and inputs for the owner's usage and the
level being served gained a point or nothing. A model in the parent, on both parts' features, gained 5 points with offline trees. It was
not built: the latest of the parts' forecasts meets the aim, and leaves the parent with nothing to learn or save.

No input says how long a job has waited or what is behind it. So samples are taken only on arrival, and serve for listings too.

On the real code the latest of the parts' 90th percentiles held for 90 to 98% of workflows on five seeds (11, 12 and 701 to 703), and for
96% of those outside ensembles. A part now gives its 84th. Whole ensembles meet or miss a bound together, so seeds still differ by several points.

On five new seeds it then held for 79.5, 93, 94, 95 and 95%. No percentile would have saved the first: whole ensembles were far later than their bounds.

The claim that samples from arrivals serve for listings is only partly true. Workflows that are still listed hours later started by their
likely time in 85% of cases. Sampling jobs again as they age is the obvious cure, and was not tried: it needs each one's like work ahead,
which only a walk of the queue gives.

## Keeping it out of the plan

Usage decays in steps, at whatever moment a batch runs. So even an idle timer could shift a rank. The learner has no timer, and its
own dice. It works at the end of batches that would run anyway, and saves one row, with the samples in it, at most every 100 s when full.
A row for each sample would have lost nothing in a failover, but would have added writes to the path of a quote.

Rehearsals were first played for every quote on any cluster with under 256 runs, and took 4% of a simulation's time, mostly for parts that
were far beyond them. Now the front of the queue is walked first, and planned only as far as the job that asks.

With the forecasts compiled out, seed 801 gave the same 520,119 lines of record, but for the forecasts themselves. On real processes, the
four children's leaders used 3.6 to 4.1 cores with forecasts and 3.2 to 4.0 without, at 5,000 submissions a second. With 200 workflows and
200 queries a second it was 1.08 to 1.12 and 1.08 to 1.11. Those are three alternate runs each, on a busy machine.

`tutti plan` at first gave a workflow 12 minutes where its submission was told 15 hours. A part that is only planned has no cost, and its
limit was worked out from that.

## Listings

The parent used to keep the start from its last question about a workflow, which could be days old. The children could push new
starts, but every job that ends moves them all. Now the parent keeps none, and a listing asks, 1,024 workflows at a time. Its first
version waited 2.5 s for a child's leader that had died, which the outside check caught. It now gives up when the session ends.
