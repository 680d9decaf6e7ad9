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
with narrow bands near 1.

## A second try at four times

The forecast then beat the reserved start by 1.8 on KTH-SP2, 2.2 on COARE-Saliksik and 0.7 on LLNL-Atlas. No forecast changes a start, so a scratch
program could rebuild the queue at each arrival from one record, and try a method in seconds. It took every second waiting job of KTH-SP2 and every
tenth of COARE-Saliksik, and fitted only to first halves. These are median errors in minutes, with no learner unless it is named.

| method | KTH-SP2 | COARE-Saliksik | LLNL-Atlas |
| --- | --- | --- | --- |
| the reserved start | 35.8 | 282 | 45 |
| the forecast as it was | 20.4 | 141 | 66 |
| one plan, by the medians of a fitted mixture over the owner's last 16 runs | 17.8 | 122 | 3.6 |
| the same, replaying every pass | 16.1 | 126 | 3.6 |
| the median of 31 replays with runtimes drawn from the mixture | 16.4 | 169 | 26 |
| the same, with an owner's like jobs drawn alike | 15.3 | 162 | 42 |
| replaying, by weighted votes of the last 16 runs | 16.4 | 126 | 66 |
| of the last 32 | 15.7 | 116 | 66 |
| of the last 48, and with lighter votes from the cluster's last 32 | 15.7 | 109 | 55 |
| true runtimes of running jobs only | 0.4 | 110 | 0 |
| true runtimes of queued jobs only | 13.5 | 83 | 0 |
| true runtimes, each wrong by a random 10% | 9.8 | 137 | 7.4 |
| by 25% | 18.3 | 207 | 16 |
| all true runtimes | 0 | 50 | 0 |

Four times would be 9, 70 and 11. So KTH-SP2 needs the end of every running job to better than a tenth, and no owner's history gives that. COARE-Saliksik
needs nearly exact runtimes, since later arrivals alone cost 50 minutes. I expected the random replays to win, and they lost there at 30 times the cost.
Their modes, in place of medians, gained nothing. Nor did ranking the queue again at each pass, or favouring runs that were submitted together.

The 3.6 on LLNL-Atlas is false. The mixture had learned that a limit which is no whole minute is met exactly, and that is only because our
reader of logs gives a job with no limit its runtime as one. It was left out. The cluster's own runs give a part of it honestly.

The votes were kept, with 32 runs, and a replay of at most 1,000 steps. In the real code:

| the likely wait is | KTH-SP2 | COARE-Saliksik |
| --- | --- | --- |
| the learner's median, around the old rehearsal | 19.8 | 120 |
| around the new | 18.0 | 105 |
| the guess, clamped to the learner's 30th to 70th percentile | 16.1 | 93 |
| the guess if it lies in there, and otherwise the median | 16.7 | 105 |
| the guess between the quartiles, fading to the median by the outer 15% (chosen) | 16.1 | 95 |

The clamp stays wrong by a third or more where every guess is wrong, which the learner's tests caught. Giving the learner the reserved start as an input
moved the errors by 2% or less, and loosening its caution gained nothing. Both were dropped.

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

The claim that samples from arrivals serve for listings is only partly true. Workflows that are still listed hours later started by their
likely time in 85% of cases, and were near for 49%. Sampling jobs again as they age is the obvious cure, and was not tried: it needs each one's like work ahead,
which only a walk of the queue gives.

## A bound that holds

The latest of the parts' 90th percentiles held for 90 to 98% of workflows. With their 84th, five new seeds gave 79.5, 93, 94, 95 and 95%. Real logs gave 84.5 to 88%.

The misses were whole ensembles. Six in three days are two fifths of the bounds, so each is worth 7 points of a target that is 10 wide. The learner took one
ensemble for hundreds of independent samples, and told the next a bound of 1.15 times its likely wait. So a part's bound now has a floor, in proportion to the
part of its wait that is for its owner's like work.

The rest is feedback: each bound that fails widens the next ones, and each that holds narrows them by a ninth as much. It is in the parent too, which alone
knows what a workflow was told. The settings come from replaying the records of seeds 801 and 811 to 814.

| floor, step, least stretch | bound held, over those seeds |
| --- | --- |
| none | 86.5 to 95.2% |
| no floor, 0.01, -1 | 80.3 to 92.9%. After easy ensembles, it narrowed the bound of a hard one |
| 3 times, no feedback | 87.3 to 95.6% |
| 4 times, 0.01, -0.5 | 86.6 to 95.5%. The stretch sat at its least |
| 5 times, 0.004, -1 | 87.4 to 93.5% |

Two new seeds then gave 89.0 and 95.0%, with 96% outside ensembles for the first day and a half. So a part now starts from its 80th percentile. Three more
gave 94.2 to 95.2%, again with the stretch at its least. With -1.5, which was chosen, all 14 records replay to between 86.2 and 94.1%. The
[manual's figures](../docs/forecasts.md#harrowgate) are from later seeds. An ensemble that is ten times later than its guess still misses, and two such in three days would miss the target.

## Keeping it out of the plan

Usage decays in steps, at whatever moment a batch runs. So even an idle timer could shift a rank. The learner has no timer, and its
own dice. It works at the end of batches that would run anyway, and saves one row, with the samples in it, at most every 100 s when full.
A row for each sample would have lost nothing in a failover, but would have added writes to the path of a quote.

Rehearsals were first played for every quote on any cluster with under 256 runs, and took 4% of a simulation's time, mostly for parts that
were far beyond them. Now the front of the queue is walked first, and played only until the job that asks has started.
Their ration was 1% of a core. On small busy clusters, whose leaders use a tenth to a fifth of one, that made forecasts 7 to 9% of a leader's CPU. A fifth of the
ration made it 2.4 to 3.8%, and changed no figure on the real logs.

With the forecasts compiled out, seed 801 gave the same 520,119 lines of record, but for the forecasts themselves. On real processes, the
four children's leaders used 3.6 to 4.1 cores with forecasts and 3.2 to 4.0 without, at 5,000 submissions a second. With 200 workflows and
200 queries a second it was 1.08 to 1.12 and 1.08 to 1.11. Those are three alternate runs each, on a busy machine.

`tutti plan` at first gave a workflow 12 minutes where its submission was told 15 hours. A part that is only planned has no cost, and its
limit was worked out from that.

## Listings

The parent used to keep the start from its last question about a workflow, which could be days old. The children could push new
starts, but every job that ends moves them all. Now the parent keeps none, and a listing asks, 1,024 workflows at a time. Its first
version waited 2.5 s for a child's leader that had died, which the outside check caught. It now gives up when the session ends.
