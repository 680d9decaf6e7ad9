# What only tens of thousands of seeds found

## The problem

A few thousand explorer seeds passed after every change, and the model checker found nothing. Runs of 30,000, 60,000 and 50,000
seeds then failed 2, 6 and 3. Each failure needed two or three faults in the right order. For each, we had to decide whether the
system or the check was wrong. No check was changed.

| seed | what happened | the choice |
| --- | --- | --- |
| 1006154 | A hold was armed just before its link's lease ran out, and so lasted 31.5 s. | The lease now ends armed holds too. |
| 1019124 | A piece failed during its partner's failover, and the partner was released unstarted. | See `ending-a-workflow.md`. |
| 3005822 | For 2 ms a disarmed piece counted against its owner, and so did its requeued part. | It is refunded when it is released. |
| 3006148 and three more | One cluster was cut off and dropped its hold. Then the parent was lost, and the other hold's 25 s began afresh. | `Doubt`, below. |
| 3020571 | Site time took too long to mend. | See `site-clock.md`. |

**Doubt.** The hold could outlive its partner's by up to 52 s. Halving the link's lease would have kept the sum under 30 s, but
every cut of 13 s would then cost all its promises. Instead the parent tells the other holds when it will give up on the missing
cluster, and they keep that deadline without it. This is the idea of the pieces' leases again: a deadline has to be passed on, and
not restarted at each hop.

**A wrong guess.** For 1019124 and 3020571, the first thought was that the check was too strict: a failed piece needs no partner,
and a true warning is no failure. In the first, the system really did fail a workflow for running alone.

## Power cuts with wrong clocks

Seeds 5028311, 5040619 and 5049346, at b49cc22. In each, the whole site loses power and boots with the wall clocks of half or more
of its groups seconds out. In the first two, the pieces start together, at T on the site's clock, but 5 and 10 s from T on the true
one. In the third, site time is put right during a job, whose owner is charged 40 node-seconds too little. That was fixed by charging
a run for what it lasted on its agents' monotonic clocks.

A further 100,000 seeds on the same code had no failure. With arrays, dependencies and windows added, 40,000 more at 525ad1f had one,
8019303, of the first kind. For a long time we held that nothing could tell which clock was right in these three. That was wrong:
the site had known, and forgot. [Site time](site-clock.md#power-cuts-in-a-row) has the fixes, and the rule for the cases that really are blind.

## A fix that needed a fix

Seed 9009538: a `no_requeue` workflow lost a node between go and T. Its partner was released before it started, but still ended as
"killed alone", so the workflow failed although nothing had run. A released piece now ends as never started, unless a share says otherwise.
30,000 seeds passed with that change. An independent reader then showed that it let such a workflow run twice: an agent that loses its
account in a power cut says neither that the share ran nor that it did not, and that was taken for "did not". The explorer runs no real
scripts, so it could not have found this. Only an explicit "not started" now counts.

## The hours on real processes

The first hour, at 9290239, broke promise 4 in one of 868 sampled passes: a moving hold had claimed its own spare node twice. The
independent check had found that bug meanwhile, and d82aade fixes it. The second hour, at 1ff3549, passed. In each, one replica
peaked at 360 to 420 MB where the others stayed under 150 MB. `memory.md` has the likely cause.
After its fixes, 45 minutes with 316 faults peaked at 142 MB.

## A parent's return renewed a hold (seed 7302076)

The parent was down for 13 s. One cluster gave its hold to a higher job in that time, and was then cut off. The returning parent
renewed the other cluster's lease, and began a fresh one for the missing partner, so idle nodes stayed held for 32 s. A hold now
keeps its deadline through a new session, until the parent has reached every partner. Having the parent infer a missing cluster's
deadline from another's was rejected on paper: one long outage would then have ended workflows that it never touched.
