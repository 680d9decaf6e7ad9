# E34: `tutti output` printed a local file of the same name

**Found by.** A model tester, at 1eb30806.

**How it showed.** With no shared folder, a local trial's log passed for the job's.

**Cause.** Any file that was written since five minutes before the start was trusted.

**Fix.** The node is asked for its file's size, head and tail, and is read if they differ. A file from over 5 s before the start is never trusted.

**Cost.** A visit for each file, and up to 2 s for each silent node.

**Still open.** If the node cannot say, a local file that was written since the start is printed. It looks the same as a shared one, which users need most when its node has died.

**Test.** `TestOutputIsNotThatOfARecentLocalFile`. `TestKnownANewerLocalFilePassesForThatOfASilentNode` is expected to fail.
