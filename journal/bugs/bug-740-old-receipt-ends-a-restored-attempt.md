# After a restore, an old receipt ended a new attempt

**Found by** a tester, which is a model, on real Slurm. One piece never started, its partner ran alone, and the workflow was `completed`. The last release has it too.

**Cause.** A label is the workflow, its attempt and a count. A restore uses attempts again, and Slurm lists a cancelled receipt for minutes. So the new pilot had the name of one that had already ended.

**Fix.** A restore gives the bridge an era, which is the number from which job ids go on, and each label's count starts there. Nothing from before a restore can then be taken for anything after it: no receipt, pilot or reservation.

**Turned down.** Checking the job number in the receipt would have mended only this script. The old pilot has the label too, and a new pilot would find the old receipt and leave none of its own.

**Test.** `TestRestoredBridgeTakesNoOldReceiptForANewPilots`.

**Cost.** After a restore, names in Slurm are about 12 digits longer. A site that the last release restored has no era until its next restore.
