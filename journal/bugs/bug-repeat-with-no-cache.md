# `sbatch --repeat` with no writable cache made a second job

**Found by.** A model that read the code.

**How it showed.** In a test, the repeat submitted afresh.

**Cause.** No note was taken to mean that no try had been left unanswered.

**Fix.** It fails where no note could have been kept.

**Test.** `TestARepeatWithNoCacheMakesNoJob`.
