# F186: `sacct` gave up on a scheduler that was answering

**Found by.** A model tester, at 1eb30806.

**How it showed.** A long history took over 8 s, and the scheduler was called unavailable.

**Cause.** One timer covered the whole command.

**Fix.** Each answer resets it, in all of Slurm's listings.

**Test.** `TestAListingGoesOnWhileAnswersCome`.
