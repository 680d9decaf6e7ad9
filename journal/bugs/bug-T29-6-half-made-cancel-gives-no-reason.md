# T29-6: a job that a half-made cancel keeps gives a false reason

**Found by.** A model tester. It came with 0ecdc596.

**How it showed.** `scancel` named jobs of two schedulers, one of them dead, and was killed as it waited. The other's job then said that it waited for nodes, on an idle cluster.

**Cause.** The job stays until the dead scheduler says whether the cancel was made. That wait is right, but nothing shows it.

**Not fixed,** and no mend was built. `Lobby.Stays` must give a reason, and the parent must refresh its summaries when that changes.

**Test.** `TestKnownAJobThatAHalfMadeCancelKeepsBlamesItsNodes` is expected to fail.
