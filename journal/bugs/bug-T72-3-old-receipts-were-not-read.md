# T72-3: after a whole restore, Slurm workflows that had completed ran again

**Found by** a tester, which is a model.

**How it showed.** `release --restored` reran one whose receipt was in Slurm, one with `no_requeue` that had begun after the backup, and one that exited with 0 in the restore's grace.

**Cause.** A restored bridge removed old receipts unread, and stopped old pilots without telling the parent.

**Fix.** It asks each old pilot that has run for a receipt, and reports every old receipt to the parent. The receipt and the fence stay until the parent has answered.

**What failed on the way.** Setting every Slurm workflow apart would have left `release --restored` nothing to release. A pilot's call does not say what piece it is, and a receipt's name does.

**Tests.** `TestARestoredBridgeReportsOldReceiptsBeforeItLiftsItsFence` and `TestAnOldPilotIsAskedForAReceipt`.

**Cost.** A workflow is set apart if any of its pieces had come to its end. One that ended after the backup, while its old bridge was up, has left no receipt and is still released.
