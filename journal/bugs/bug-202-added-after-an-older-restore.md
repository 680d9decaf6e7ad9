# A cluster that was added after an earlier version's restore reused ids

**Found by** a model tester, on real processes, as a form that [the first fix](bug-061-added-cluster-reuses-ids.md) had missed.

**Cause.** That fix read the last restore's number from two files. An earlier version's restore into an empty folder wrote neither.

**Fix.** The number comes from the parent, whose rows always have it. A cluster that an earlier version added moves up too, at its next session.

**Test.** `TestAClusterAddedAfterARestoreReusesNoID`, in which no file records the restore.

**Cost.** None.
