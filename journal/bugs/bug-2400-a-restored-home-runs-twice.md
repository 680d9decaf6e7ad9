# A restored home ran a job beside its old piece

**Found** by a model that read the partner sites' code for a second time.

**How it showed.** A job may run at a partner or at home. It starts at the partner after a backup, and the home is restored while the link is cut. Once released, the job started at home, and the old piece ran until its lease ended.

**Cause.** A restore's fence waits for the home's own machines. It did not wait for partners, and their leases can be far longer than its 12 minutes.

**Fix.** The restored parent [searches](../restoring-one-scheduler.md) each partner's cluster. A job of the backup that may use one stays out of every queue until that has been heard and has nothing of it left,
or has been withdrawn from the offer, or the partnership has ended. Other jobs do not wait.

**Not chosen.** Keeping such a job behind the fence, as first proposed. It would have kept its reserved start at home, and so an absent partner would have held up lower jobs for ever.
A time limit on the wait is unsafe too, since the job's own limit may have been raised after the backup.

**Test:** `TestARestoredHomeTakesNoOtherAlternativeWhileAnOldPieceRunsAbroad`.
