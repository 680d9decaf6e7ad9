# E39: listings of the largest clusters can time out

**Found** by `benchmarks/federation`, with 400,000 jobs queued. They took [6 to 9 s of their 10](../the-slow-agreement.md), and longer on a busy host.

**Cause.** Not traced at that size. A listing with estimates waits for a plan of the whole queue, and nothing bounds that wait.

**Open.** Answering without estimates after some seconds has not been tried.

**Test:** `TestKnownAListingWaitsForAPlanHoweverLongThatTakes` is expected to fail. It shows that wait, and not that it is the only cause.
