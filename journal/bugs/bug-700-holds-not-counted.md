# A hold does not count against the entries that rank before it

**Found by** a tester, which is a model, on real processes, as two finds: 700 and 701.

**How it showed.** A user had 36,000 node-seconds on hold. Her account-mate's job, or her own at a higher admin priority, started before that of a user whom `tutti share` ranked first. The last release does the same.

**Cause.** A hold keeps its place in the queue, so that it can move. Like any entry it is counted only against what comes after it.

**What failed.** We counted every hold against all its owner's and accounts' waiting entries, and then only against those of its own priority. Both fixed the find, and a tester showed that both were worse than it.
A hold is placed behind the reserved starts that rank before it. Counting it changes their order, and they no longer fit where they were. A higher priority then [displaced it without end](bug-860-hold-reorders-its-rivals.md),
and an equal one [waited ten hours for it](bug-866-promise-delays-a-higher-job.md). It also [lost freed room](bug-861-far-job-demotes-a-hold.md). We undid the change.

**Left to try.** Counting a hold only against entries that came after it was placed. An account's standing would then fall and rise along the queue, which the walk's narrowing does not allow.

**Test.** `TestKnownAHoldDoesNotCountAgainstJobsThatRankBeforeIt` is expected to fail.

**Settled.** A hold now counts as any queued entry does, and `tutti share` agrees. See [What a rank counts](../rank-and-usage-to-come.md).
