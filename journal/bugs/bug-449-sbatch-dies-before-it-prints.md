# An `sbatch` that died before it printed the id made a second job when repeated

**Found by** a tester, which is a model, on real processes. It took a reader that had gone, or a kill at the right moment: 19 of 1,078 random ones.

**Cause.** The note of the try was dropped once the scheduler had answered, which is before the user has the answer.

**Fix.** It is dropped once the id has been written, and left if that fails.

**Test.** `TestAnSbatchThatCannotPrintItsIDIsFoundByItsRepeat`.

**Cost.** After a kill between the write and the drop, the next equal command gives the first job's id, with a warning. The two cannot be one step.

**Settled** by [giving no success to a key in doubt](../keys-in-doubt.md).
