# Slow input looked like an outage, and a batch lost its order

**Found by** a tester, which is a model, on real processes.

**How it showed.** `generate | tutti submit -` exited with 5 if the script took over 10 s to come. In a batch, a job that depended on another scheduler's job got a
later id and start than the jobs behind it.

**Cause.** The clock for the site's answers ran while the script was read. And the lobby set a submission aside to ask whether its dependency exists, and served
the rest meanwhile. One spec that was not UTF-8 also refused its whole batch, since the request could not be encoded.

**Fix.** Standard input is read first. The rest of a batch waits behind a probe, and is then served 256 at a time. If a scheduler lets a probe go unanswered, the batch does
not wait for it again. The client refuses a spec that cannot be encoded by itself.

**What failed.** The first fix was in the Go client, which had the scheduler plan the job beforehand to fill its cache. The tester's script calls the API directly, and still failed.
The second kept the ids in order and not the starts, since the job then waited for word that its dependency had ended. A probe's answer now says so.

**Tests.** `TestASlowStandardInputIsNoOutage`, `TestABatchKeepsItsOrderWhileADependencyIsLookedFor` and `TestASpecThatCannotBeSentTakesNoOtherWithIt`.

**Cost.** A batch waits for one round trip to each scheduler that it depends on, or a second if that is silent. The client encodes a batch's specs twice.

**What is left.** There is no probe for a job that the scheduler has heard of before. Its dependent is saved in order, but joins the queue a round trip later,
when word of the end comes. A later job may start in that time, as it may while any dependency is not known to be met.
That is a known issue, which `TestKnownAJobIsPassedThoughItsDependencyEndedLongAgo` shows. We turned down a probe for every dependency, which would cost a batch a round trip for each of its jobs.

**Since then.** Every dependency is now asked about, with one probe for a batch: see [whole changes](../whole-changes.md).
