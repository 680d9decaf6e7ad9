# 5500: a repeated update added its minutes twice

**Found** by a model that read 07ccd46d, and shown by a model tester (T20-4).

**How it showed.** `scontrol update Dependency=... TimeLimit=+1` on an array failed for its dependency. Once that was put right, each task had two more minutes.

**Cause.** The limits and the dependency were two changes, and the first stayed.

**Fix.** They are one request. The scheduler adds to each task's limit, once for a key.

**Tests:** `TestARefusedDependencyAddsNoMinutesToAnArray` and `TestARepeatedChangeOfDependenciesAddsToEachTasksLimitOnce`.
