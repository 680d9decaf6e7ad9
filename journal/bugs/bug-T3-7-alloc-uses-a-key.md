# T3-7: `tutti alloc` used up a file's key

**Found by.** A model tester, at 2c2c5b72. The last release has it too.

**How it showed.** The real submission was then refused as a different job.

**Cause.** The interactive job kept the key.

**Fix.** It draws its own.

**Test.** `TestAllocLeavesAFilesKeyAndOutlastsItsShortPiece`.
