# Q3: old copies replaced new results

**Found by** model testers, and a model that read the code.

**How it showed.** One piece sent home an input that it had not touched, over the other piece's result. A task sent its siblings' files again, over what a later job had made of them. Of two pieces that wrote one name, one was lost. Each job completed.

**Cause.** A `stage_out` sent all that was below its paths, and renamed it over whatever was at home.

**Fix.** A ledger in the piece's folder has the versions that have crossed, and each job's baseline. What the run left alone does not replace anything. A result whose name has changed at home comes beside it, and the job fails. See [the design](../what-a-copy-may-replace.md).

**What went wrong.** A tester found [ten bugs in the first version](bug-T66-the-ledgers-first-version.md).

**Test.** `TestInputsThatARunLeftAloneDoNotComeHome`, `TestATaskDoesNotSendItsSiblingsResultsAgain`, `TestWhereTwoWritersMeetBothAreKept`, `TestASecondRunReplacesTheFirstOnesResults`, `TestNoVersionIsLost`, and `TestAResultReplacesOnlyWhatHomeHadWhenItsJobBegan` on real processes.

**Cost.** It is in [the design](../what-a-copy-may-replace.md).
