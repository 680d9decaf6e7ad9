# F110: `salloc --signal` was never sent

**Found by.** A model tester, at 1eb30806.

**How it showed.** The option was taken, and no warning came.

**Cause.** It was cleared with the rest of the script, which it would have killed.

**Fix.** Since F103 it can be kept.

**Test.** `TestAnInteractiveJobOutlivesASignalThatItsProgramHandles`.
