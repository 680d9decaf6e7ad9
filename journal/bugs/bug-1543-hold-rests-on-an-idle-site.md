# A promised workflow stayed two hours off for a minute, on an idle site

**Found by** a tester, which is a model, on real processes, who called it borderline. The last release does the same.

**Cause,** inferred from the 60.0 s. One move failed in a rush of short jobs, and the hold then rested for a minute, which the ends that followed did not cut short.

**Not changed.** The manual says that such a workflow tries again within a minute, and it did. It has no test.

**Since then.** A rest ends within 5 s once idle nodes could start the part (`TestNoPartRestsBesideIdleNodes`): see [many starts at once](../many-starts-at-once.md).
