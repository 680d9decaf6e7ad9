# Q24: last bytes were lost in silence on a disk with no inodes

**Found by** a model tester.

**How it showed.** A model wrote its result to a far service that was late to listen. The service was stopped with nothing, and the workflow completed with no word of that.

**Cause.** A debt was marked by making an empty file, and a failure to make it was ignored. The mark that says "all is counted" was a rename, which needs no inode, and so it succeeded.
A folder that could not be listed also read as having no debts.

**Fix.** Every mark is made before the script starts, and is then only renamed. If even that fails, the record is marked as unreliable, and every far piece is said to lack bytes.
A mark counts as absent only if the kernel says that it does not exist. The special case for porters of format 7 went too, since it read "no record" as "delivered".

**Not chosen.** Only withholding "counted" after a failed mark would have failed workflows whose bytes had all arrived.

**Cost.** A script that spans sites makes two more empty files for each far piece.

**Tests.** `TestDebtsAreRecordedOnADiskWithNoInodes` and `TestADebtThatCannotBeRecordedLeavesEveryFarPieceInDoubt`.
