# 5017: a task that excludes nodes was passed by a later one

**Found by.** The explorer, in 2,000 seeds with caps.

**How it showed.** Seed 180429858118048780: task 0 started 6 s after task 1.

**Cause.** The plan counts nodes. A job is padded once its excluded nodes have cost it a start, and for up to 10 s after those are taken it still needs more than its siblings do.
Until it is padded, its reserved start counts on the nodes that it excludes, so backfill may take the others for any length of time.
Even padding that is up to date lets a like job pass, if that came later and has none ([5022](bug-5022-two-alarms.md)).

**Fix.** None yet. Counting the padding again before each start would end only the first form. Padding by every excluded node would have the job wait for nodes that it never takes.

**Tests.** `TestKnownALaterJobPassesOneWhosePaddingIsOutOfDate`, `TestKnownALaterJobPassesALikeOneThatIsPaddedForAnIdleNode` and `TestKnownALaterJobTakesTheNodesOfOneThatExcludesTheRest` are expected to fail. Other changes have since made that seed pass.
