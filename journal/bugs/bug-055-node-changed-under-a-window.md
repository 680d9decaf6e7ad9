# A node that changed under a window, beside a promise

**Found by** a tester (a model), on real processes.

**How it showed.** With a window booked and a workflow promised, one node was given another kind's attributes. Every replica panicked at every start.

**Cause.** A hold saves a count for each lot, and nothing said what those lots were. The edit left fewer lots. The new leader laid the
claim down first, and only then fitted it to the new nodes. Where the number of lots stayed the same, a claim silently came to mean other nodes.

**Fix.** A child saves the kind and the windows of each lot, in the batch that saves the claims. A leader that finds other lots, or another
layout, counts every claim by its own lots before it lays any, armed ones and fallbacks too. Then it fits them as after a drain. Layouts are
compared for equality: after a restore the saved count could be the higher, and the next edit was then missed. Rows of older formats name no lots,
so their claims are always checked against their needs once.

**Tests.** `TestAHoldKeepsItsStartWhenANodeUnderAWindowChanges`, with and without the new field, and the seeded
`TestEveryLeaderStartsWithClaimsThatMeetTheirNeeds`. A site that the old program had left crashing started with its workflow still promised.

**Cost.** A new field in a child's row of counters. The first leader after an upgrade gives up any fallback of a moved start.

**What failed.** The first version of the test emptied a kind while setting up, so without the fix it failed for the sake of
[another bug](bug-054-window-after-an-emptied-kind.md). It now starts from a site that has had no edit.
