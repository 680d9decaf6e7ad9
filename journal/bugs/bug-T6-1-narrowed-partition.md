# T6-1: a partition that was narrowed for a while failed workflows that had fitted

**Found by** a tester, which is a model. It came from the fix of F153, and took over 16 shapes of one user's.

**Cause.** A part counted as having fitted only once it had a probe of its own.

**Fix.** Fitting the partitions is noted apart, and needs no probe. For the accounting, any probe that shows the part's limits will do.

**Tests.** `TestAPartWithNoPlaceForItsProbeAlsoWaitsForItsPartition`.
