# Restoring one scheduler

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

## What stays

A workflow that was submitted after the backup and was only waiting, or had finished before the loss, is gone with its charge. So are all later keys, and the count of signals that a piece on a Slurm cluster has had.

A hold from before format 6 has no count of pieces. Its workflow was archived with too few, and a later report of another piece crashed the parent. A model found that by reading. Such a workflow is now released, and gone like the others.
