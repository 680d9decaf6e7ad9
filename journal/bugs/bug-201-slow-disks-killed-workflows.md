# Slow commits killed a healthy workflow

**Found by** a model tester, who slowed real replicas' syncs to 2.7 s. The first fix for [a group that cannot save](bug-074-a-group-that-cannot-save.md) caused it.

**How it showed.** Every commit succeeded, yet a young workflow's lease ran out, and it ran twice.

**Cause.** To keep status fresh, that fix ended the sessions between schedulers, and the leases' extensions went with them. One bound served two needs: status must be 5 s fresh, and a lease can wait 20.

**Fix.** Sessions stay, and say how late their news is. Only status is refused.

**Test.** `TestSlowCommitsCostNoStartAndNoLease`.

**Cost.** None.
