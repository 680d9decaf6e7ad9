# Restoring one scheduler

[Epochs](epochs.md) have since replaced the taking over of running work.

## The problem

When the parent lost its three disks, the only way back was to restore the whole site. Healthy clusters then lost every job since the backup. A model that tried this as an admin reported it.
A restored home with a live partner had the same shape, and ran a job twice ([bug 2400](bugs/bug-2400-a-restored-home-runs-twice.md)).

## What the clusters have

A child keeps an attempt until the parent tells it to forget. So after the parent's loss it still has every workflow that was promised or running then, with its outcome, and nothing of those that had finished.

| Option | Verdict |
| --- | --- |
| Release all that the backup does not know, as a new leader does | No new code. It kills running work, and a workflow that completed during the outage is held and run again, with no charge. Not built |
| Have each child keep whole submissions | Would also save waiting workflows, but every site pays for each script on each cluster. Not built |
| Watch survivors in a table of their own until they end | Needs a second `show`, `cancel`, lease and verdict. Not built |
| Make the survivor its workflow's current attempt | Chosen. The runner then treats it like any other |

**Telling old attempts from new.** Attempt numbers repeat after a restore. Instead of marking each attempt, no workflow of the backup starts until every cluster that it may use has given its first inventory. What is in that is old.
The same rule, with partners as the only clusters to search, fixes bug 2400.

**Workflows that the backup lacks** are pieced together from the children's parts. A part had no count of its workflow's pieces, and we first meant to infer one from the indices. A last piece that had failed and been forgotten
would then have given a completion. So each part now has the count, for three bytes. One that is not found whole, or never had go, is archived as failed, with the reason and its charge.
A job that depends on a lost id goes on waiting, since cancelling it would lose a healthy cluster's job.

**A wrong turn.** We let a home that was restored whole take over its old attempts at partners too. An existing test demands that it ends them, and it is right: their other pieces are gone.

## One cluster

It keeps nothing of any workflow. Keeping the runs in its backup would spare long workflows. But an agent forgets an end once it is saved, so a piece that had completed would be reported as lost,
and would "correct" the healthy parent's archive. The parent takes each forgotten piece as one that may have completed, as it does for a partner.

The explorer's first 60 seeds found that such a piece ran on alone after its partners had been stopped. A restored cluster now kills it on sight.

If its machine is cut off, it is not seen. A cancel or a settle then let the workflow's dependents start within 2 s, beside the script, in all six cases that we tried. A finished workflow now stays dying while the fence of any
cluster that it could use covers it, unless every piece was seen to end. That may make a dependent wait for up to 12 minutes with no need. To give the forgotten piece a fence of its own would be exact, but the parent is not told when a restore's ends.

## Recovering the rest

At first a workflow that was pieced together had only its owner, sizes and limit. An urgent one gave its account's right back, and a preemptible one failed for good when it was preempted.

| What | Where it comes from now |
| --- | --- |
| Urgency, priority, booking, reservation, begin time and deadline | The part. Only the deadline is new there |
| Scripts, and consent to preemption | The tasks. A cluster keeps them until it forgets the attempt, and no longer only until that ends |
| Whether a partner's piece is a service, and what it needs | A home's own tasks list those pieces. Without that, a service abroad was never stopped |
| How many signals a piece has had | Every report. It used to be in an answer that only Tutti's own clusters gave |

A whole one is then held before any next attempt, like those of the backup, since its cancel may have been lost.

## What no cluster has

We went through every row that a child or a bridge writes.

| Lost | What the clusters have of it |
| --- | --- |
| A finished workflow, and its bill | One decaying sum for each user, so fair-share stays right. No id, time or share of that sum can be told from it |
| A waiting or promised one | Its sizes at most. A hold and its scripts go 25 s after the parent does |
| A key | [A copy](bugs/bug-E7-restored-parent-loses-later-work.md), if its workflow had go |
| Unchosen alternatives, an array's other tasks, a partner's scripts | Nothing |
| A reservation | Its next few slots, and not its end |

Each could be had only by keeping the parent's data a second time, on the clusters. That is what its three replicas and a backup are for. A stub of each finished workflow would add a write on each of its clusters,
and a second history to sweep. So such an id is answered as lost, in the way that an expired one is, and is never used again. Nothing says which ids were given out, so that goes for every unknown one below the last.

A hold from before format 6 has no count of pieces. Its workflow was archived with too few, and a later report of another piece crashed the parent. A model found that by reading. Such a workflow is now released, and gone like the others.

## Beside a partner

The explorer panicked on this pair, since dealing out facilities replaced its three clusters with two. Once that was mended, 12 of 197 seeds failed, and none for a second run.

| Seeds | Cause | The judge now |
| --- | --- | --- |
| 7 | A guest that its host's backup lacked had completed. Its home was told only that it was forgotten, and held it | Allows that hold, for such a guest |
| 2 | A workflow that its home's backup lacked ran only at partners, and was lost. A partner's word makes no workflow | Counts only a home's own clusters as knowing it. The manual had promised more |
| 2 | A host stopped such a guest, and its other pieces ran on until the partnership was resumed | Takes that parent as cut off until then |
| 1 | The explorer asked to resume while there was no leader | |
