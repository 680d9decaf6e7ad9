# A restored home runs a job beside its old piece

**Found** by a model that read the partner sites' code for a second time. It is open.

**How it shows.** A job may run at a partner or at home. It starts at the partner after a backup, and the home is restored while the link is cut. Once released, the job starts at home, and the old piece runs until its lease ends.

**Cause.** A restore's fence waits for the home's own machines. It does not wait for partners, and their leases can be far longer than its 12 minutes. A job that needs the same partner is safe, since the host ends the old guest first.

**The likely fix,** which was not tried: keep a backup's job that may use a partner behind the fence, until that partner says that no guest from before the restore is left, or the partnership is ended.

**Test:** `TestARestoredHomeTakesNoOtherAlternativeWhileAnOldPieceRunsAbroad`, which is expected to fail.
