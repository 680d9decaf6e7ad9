# E59: an expired job's environment was in new backups

**Found** in the known issues by a model, which then showed a secret in a backup taken after the expiry.

**Cause.** A base is the whole text of the first job of its kind, and stayed for as long as any other was stored as a difference from it.

**Fix.** Each round of expiry ends by finding the bases whose own job has gone, and packs their other jobs anew, in slices. A base's number names its job, so no row is needed, and bases that an earlier release left are found too.
The youngest job brings the new base. With the oldest, a long campaign would be packed again at every round.

**Cost.** With `keep`, a campaign's scripts are written again about once in that period.

**Test:** `TestNothingOfADroppedJobStaysInABase`.
