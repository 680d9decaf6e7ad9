# Q2: staging emptied files that other jobs were writing

**Found by** a model tester.

**How it showed.** An array that worked in the folder of submission, and had a `stage_out`, completed with up to 15% of its result files empty.

**Cause.** Both ends of each copy were one folder. A file was listed while it was empty, and written before the receiver looked. An empty file has no blocks, and only the reading of a block checked for a change. So an empty one was renamed over it.

**Fix.** The ends first compare the inodes of their folder and of each named path. Where those agree the receiver makes a file, and if the sender sees it, nothing there is copied. The sender also confirms every entry just before it is named, empty files and links too.

**What went wrong.** Inodes alone looked enough, but two disks made from one image share them, and results would then be taken to be home. With this fix undone, the property test at first found nothing: the fix for Q3 turned the loss into a needless failure, which it did not yet forbid.

**Test.** `TestAFolderIsNotCopiedOnToItself`, `TestAnEntryWithNoBlocksIsNamedOnlyIfItIsStillAsListed` and `TestNoVersionIsLost`.

**Cost.** Half a round trip for each copy, and one `lstat` for each file.
