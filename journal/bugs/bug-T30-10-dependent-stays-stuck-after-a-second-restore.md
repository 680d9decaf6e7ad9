# T30-10: a dependent stays stuck after a second restore has brought its job back

**Found by.** A model tester, on the unchanged programs.

**How it showed.** A cluster was restored from an old backup, and then from a newer one. A job that only the newer has completed, but its dependent on another cluster still said that it could never start.

**Cause.** `cross` marks a dependency as failed when its job is answered as lost, and the watch is then dropped. A new leader asks again, but ignores the answer for a failed one.

**Fix.** The watch is shelved, on the parent too, and asked about in every session. An end that meets a failed dependency lifts it. Leaving the watch in place would not do, since a new dependent would then get no answer.

**Left.** The reason says "can never have" until the job has ended. An `afternotok` with `keep_waiting` is not lifted: its mark may mean that the job completed, and cancelling that job's restored copy must not start it.

**Test.** `TestADependentRunsOnceASecondRestoreHasFoundItsJob`. `TestKnownTheDependentOfAJobThatASecondRestoreHasFoundSaysThatItCanNeverStart` and `TestKnownAnAfternotokThatKeepsWaitingIsNotMetByAJobThatASecondRestoreHasFound` are expected to fail.

**Closed** with [epochs](../epochs.md). A dependency is now marked as lost, and not only as failed.
