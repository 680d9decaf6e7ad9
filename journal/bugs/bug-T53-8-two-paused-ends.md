# T53-8: a copy whose two ends were paused put a file back over later changes

**Found by** a model tester. [An earlier fix](../six-wrong-answers.md) had narrowed it.

**How it showed.** If both ends slept with their clocks stopped, they woke and finished a copy that others had long finished. One paused end could reset a file's time and mode.

**Cause.** The check for a later try needed one end to have stayed awake, and nothing looked at the file that was to be replaced.

**Fix.** Such a pair now judges each file as any try does, so a changed one is kept. The receiver swaps the two names, looks at what it has displaced, and swaps back if that has changed. It never sets a time or a mode in place, which also spares a file's other hard links.

**What went wrong.** The first version set them through an open descriptor. That is safe against a rename, but not against a write to the same file. No test pauses two real machines.

**Test.** `TestAPausedReceiverPutsNothingOverALaterChange`, `TestAFileWithTheRightBytesIsNeverAlteredInPlace` and `TestAFileWithAnotherNameKeepsItsModeAndTime`.

**Cost.** A file with the right bytes and another time is copied within its disk. NFS cannot swap names, so there the look comes one system call before the rename.
