# E44: a large cancel, hold or release stopped all starts

**Found by** a model that reviewed the design, and timed by a tester, which is a model too.

**How it showed.** While 540,000 waiting tasks were cancelled, another user's workflow waited 10 s for nodes that were idle.

**Cause.** No pass ran until the last job had been archived, so that none would see half of the change.

**Fix.** Passes wait only while the jobs leave or join the queue in memory. [The decision](../setting-jobs-aside.md) has the options, the figures and what failed.

**Tests.** `TestALargeCancelHoldOrReleaseKeepsNobodyFromStarting`, five of whose six cases fail without it, and `child/aside_test.go` for the order.
`TestALongChangeCostsNobodyAPromisedStart` needs a change that stops passes, so it now sets a priority. The cancel has a test beside it.

**Cost.** A ticket that a large release has changed has nine bytes more.

**Still open** for changes of limits and priorities, which `TestKnownALargeChangeOfLimitsDelaysOtherStarts` shows.
