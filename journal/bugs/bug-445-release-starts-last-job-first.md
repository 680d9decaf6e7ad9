# One `release` of several jobs started the last of them first

**Found by** a tester, which is a model, on real processes. Six held jobs that each needed the cluster ran as 6, 1, 2, 3, 4, 5, and so did the tasks of a throttled array.

**Cause.** The calls all went at once, and a scheduler starts whichever job it hears of first. `priority`, `limit` and `scontrol update` had the same mistake.

**Fix.** `Client.ReleaseOrder` begins at the front: by priority, then by the owners' standings if there are several, then by age. A priority below 0 is given from the back.

**Test.** `TestReleaseBeginsAtTheFrontOfTheQueue`.

**Cost.** A listing first, and a round trip for each batch, as for [`scancel`](bug-078-scancel-starts-dependents.md).

**What is left.** Past the first 8 jobs, neighbours share a batch and may swap. Owners are compared by usage over share, without the levels of their accounts.
`TestKnownAReleaseOfManyJobsSwapsNeighbours` and `TestKnownAReleaseOfSeveralJobsIgnoresAccounts` are expected to fail.

**Since then.** A release is now one call: see [whole changes](../whole-changes.md).
