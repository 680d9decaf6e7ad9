# T3-2: `scancel ID+0` did nothing to a job of one piece

**Found by.** A model tester, at 2c2c5b72. The last release has it too.

**How it showed.** It exited with 0, and the job ran on.

**Cause.** A reference to a piece matched only in a job of several, and one that matches nothing is passed over.

**Fix.** It matches there too, as it does for `tutti cancel`. An older test expected the silence, and now expects it only for a piece that the job lacks.

**Test.** `TestScancelTakesTheOnlyPieceOfAJobForTheJob`.
