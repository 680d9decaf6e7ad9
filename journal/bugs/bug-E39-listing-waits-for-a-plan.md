# E39: listings of the largest clusters could time out

**Found** by `benchmarks/federation`, with 400,000 jobs queued. They took [6 to 9 s of their 10](../the-slow-agreement.md), and longer on a busy host.

**Cause.** A listing with estimates waits for a plan of the whole queue, and nothing bounded that wait. It may have to wait for the end of one plan and all of the next. That was read in the code, and not traced at that size.

**Fix.** Any question that has waited 3 s for a plan is answered without estimates, as it already was while a new leader awaits its agents.

**Test:** `TestAListingGoesWithoutAPlanThatTakesTooLong`.

**Cost.** Such a listing gives its queued jobs no start, and only "queued" as their reason.
