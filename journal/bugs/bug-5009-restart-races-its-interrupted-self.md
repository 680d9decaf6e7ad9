# 5009: a repeated `restart` takes its own replica for a stranger

**Found by.** A model tester saw it at 1eb30806, and a full run of the tests met it.

**How it showed.** `TestARestartFinishesAChangeOfSlicesThatWasCutShort` failed once in three full runs: "parent-replica-3 is running, but not from" its folder.

**Cause.** Only read. The interrupted command had spawned that replica, which had yet to take its lock when the second command looked. It answered the probe that follows, and `checkElsewhere` does not look at the lock again.

**Fix.** None yet. It should look again before it refuses, and adopt the process.

**Test.** That test shows it now and then. It has no expected failure.
