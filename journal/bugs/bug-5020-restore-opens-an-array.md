# 5020 and T32-1: a restore opens the array of a task that has left it

**Found by.** A developer, in fixing 5019. A model tester then showed it on real processes.

**How it showed.** One task was given its own dependencies after a backup, and was running at the restore. Once released, the other tasks ran before their input was there.

**Cause.** A task that is found running is taken to show that its array's dependencies were met (T11-1).

**A wrong guess.** We held that the two cases always look the same. The tester saw that another scheduler still knows how its own job stands.

**Narrowed.** Only dependencies on the restored scheduler's own jobs are dropped. The found task is detached, so that the others cannot cancel it.

**Still open** for those own jobs. To keep them too would cancel an array's remaining tasks when an admin cancels a predecessor that had completed, which is far more common.

**Tests.** `TestARestoredArrayKeepsWaitingForAnotherSchedulersJob`, which was this bug's expected failure. `TestKnownARestoreOpensTheArrayOfATaskThatLeftItSinceTheBackup` is that now.

**Closed** with [epochs](../epochs.md).
