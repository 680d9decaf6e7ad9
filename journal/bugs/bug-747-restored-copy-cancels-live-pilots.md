# A backup that was restored as a new site cancelled the live site's pieces on Slurm

**Found by** a tester, which is a model, on real Slurm. It is a regression from [keeping a running piece's charge](bug-423-restore-drops-charge-on-slurm.md).

**Cause.** The kept row had the pilot's job number. A bridge knows a pilot by that whatever its name is, so the copy took another site's job for its own leftover.

**Fix.** A restore drops the number. In place, the pilot is still cancelled by its name. One that was renamed is dismissed when it calls.

**Test.** `TestRestoredBridgeKnowsNoPilotByItsNumber`.
