# Requeue, grace and more time

## A requeue is a fact, saved before the stop

A script that asks for its requeue exits a moment later: submitit's with 255, and most shell traps with 0. If the requeue were only an
order to stop, that exit would come first, and `Cause` would let it stand. So the request is a `Recall` in the ticket, and `Decide` lets
no end of a recalled attempt stand. The stop itself is `OUTCOME_REQUEUED`, an ordered loss. Preemption wants that alone, so that a job which finishes first stays finished.

From inside the job we first meant to call the API. That needs a credential on every node, fails in an outage, and has no way home from a guest.
The request now goes to the watchdog, and travels as a `Wish` in the share's state, so no scheduler can hear of the end without it.
The watchdog does not stop the script by itself: submitit takes a `scontrol` that dies for a failure, and a script may have more to save.

The first run with real submitit crashed the cluster's leader: a wish that came with the end made the lobby look up a run that had just left the plan.
No simulated job has wishes, so only real scripts could show that.

## Grace

Only a foreseen stop has the whole grace. A failure or a loss keeps 5 s, so promise 1's 30 s for a lone piece, and every fence, stand as they were.
The explorer found that a machine which died during a long grace was charged only up to the limit.
A grace was first cut at the fence as that stood at the stop. So the short fence of a piece that outlives its nodes was lengthened by the grace, and with 5 minutes a silent machine's
replacement waited over 8. Now renewals go on through a long grace, which follows them, and no fence depends on it. A restart after a loss had the whole grace too, and now has 5 s.
The excess over 5 s is part of an entry's tail. A step's supervisor needs no new field: it holds back its own SIGKILL while its watchdog is stopping the job.

## More time

Giving a workflow the limit cluster by cluster could leave pieces that end apart. So each cluster first saves room, and the parent then saves the limit.
One message carries the parent's whole mind, and is repeated while a report differs, so a new leader needs no record of a question that was open.
The explorer found a job that was extended although a window had been booked over it, since the added time lay past the window. That is now refused.
A bridge refuses: Slurm's backfill may have planned on the old end, and we could not tell whose start would be lost.

## Counted twice

Seed 70437463658499 found a workflow in its grace for a requeue, whose run and whose waiting part both counted in full against its owner. So it could lose its place
for as long as the grace lasted. Once the part waits again, the run counts only for the time that it has had.
