# 5009: a repeated `restart` took its own replica for a stranger

**Found by.** A model tester saw it at 1eb30806, and a full run of the tests met it.

**How it showed.** `TestARestartFinishesAChangeOfSlicesThatWasCutShort` failed once in three full runs: "parent-replica-3 is running, but not from" its folder.

**Cause.** The interrupted command had spawned that replica, which had yet to take its lock when the second command looked. For the same reason a `down` just after an interrupt left that process running.

**Fix.** The launcher locks the log that it hands over as standard error, so the process is marked from its first moment. `up`, `restart`, `down` and `restore` wait up to 10 s for a marked process to take its folder or end.

**Not chosen.** The first plan was to look at the lock again before refusing. That leaves the later moment, in which our own copy loses the lock and is reported as a crash, and it does nothing for `down`. A descriptor that the child must close needs a flag, which would close the wrong file for anyone who copies the command line.

**Test.** `TestACommandAwaitsAProcessThatAnInterruptedOneHadJustSpawned`, which shows the form with `down`. The refusal itself was not made to repeat.
