# F111: `tutti alloc` ended at the limit of an idle piece

**Found by.** A model tester, at 1eb30806.

**How it showed.** A set-up piece's short limit ended the shell.

**Cause.** An idle piece is made a service, and a service's end is its job's.

**Fix.** It is given as long as the command's piece.

**Test.** `TestAllocLeavesAFilesKeyAndOutlastsItsShortPiece`.
