# E34: `tutti output` printed a local file of the same name

**Found by.** A model tester, at 1eb30806.

**How it showed.** With no shared folder, a local trial's log passed for the job's.

**Cause.** Any file that was written since five minutes before the start was trusted.

**Fix.** The node is asked for its file's size, head and tail, and is read if they differ.

**Cost.** A visit for each file, and up to 2 s for each of two silent nodes. After those, none is asked.

**What a model tester then found.** Waiting for every silent node took 33 s for 16 (T15-3). Cutting the five minutes to 5 s denied a shared log whose last task had written nothing (T15-5), so that is undone.

**Still open.** If the node cannot say, a local file that was written since five minutes before the start is printed. It looks the same as a shared one, which users need most when its node has died.

**Test.** `TestOutputIsNotThatOfARecentLocalFile`. `TestKnownANewerLocalFilePassesForThatOfASilentNode` is expected to fail.

**Since fixed.** [A file is now known by its identity](../six-wrong-answers.md#e34-a-local-file-of-the-same-name).
