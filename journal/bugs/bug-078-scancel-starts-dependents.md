# `scancel --me` started the jobs that it was cancelling

**Found by** a tester, which is a model, on real processes.

**How it showed.** With 300 held jobs and an array that waited for the last with `afterany`, `scancel --me` made the array's scripts run.

**Cause.** Arrays went in a batch after single jobs, so the dependency was met first. The order within a batch was no guard either: 256 calls
are under way at once, and schedulers work side by side. `scancel` with plain ids and `tutti cancel` had no order at all, so they could also
start a queued job on the nodes of a running one that was named with it.

**Fix.** `Client.CancelOrder` makes the batches for `scancel`, `scontrol`, `tutti cancel` and `tutti hold`. It follows dependencies, also
through jobs that were not named, since a failed `afterok` cancels those and so meets an `afterany` further on. The deepest go first. Then
comes the queue from its back, because a job's reservation may be all that keeps a smaller one from starting. Running jobs go last.

**Turned down.** Holding every job first needs no graph, but an interrupted command would leave jobs held, and every history would show a hold.
One call for many jobs would be exact on one scheduler, but dependencies cross schedulers.

**Tests.** `TestScancelEndsEachJobBeforeThoseThatItWaitsFor` and `TestCancelFreesNodesLastAndPrintsInTheOrderGiven`.

**Cost.** Several ids take a listing first, and a round trip for each batch: about 60 for 10,000 queued jobs, and one for each link of a chain.
A scheduler that does not answer [delays the rest](bug-446-cancel-after-a-stall.md).

**What is left.** The first 8 queued jobs have a batch each, and later batches grow by an eighth. Within one, a job could still backfill into
the room of its neighbour for the milliseconds between two calls.
That is a known issue, which `TestKnownACancelOfManyJobsSwapsNeighbours` shows. A batch for each job would cost 10,000 round trips for such a queue.

**Since then.** A cancel is now one call for each scheduler, in two rounds: see [whole changes](../whole-changes.md).
