# A restore dropped what a running workflow had used on a Slurm cluster

**Found by** a tester, which is a model. After a restore, such a piece showed no use, even if it had completed before the backup. Its partner on Tutti's own cluster was charged. The last release charges neither.

**Cause.** A restored bridge began with no rows, so the parent never heard of the piece.

**Fix.** A hold that has had go is kept, if its workflow's runs on other clusters are. It is made to end at the backup: a piece with no settled outcome counts as lost then, and one that has an outcome keeps it.
An ended hold wants nothing in Slurm, so the bridge still removes whatever is left there.

**Test.** `TestRestoreChargesARunningPieceUpToTheBackup`. On real Slurm, a piece that had completed and one that still ran were both charged in full.
