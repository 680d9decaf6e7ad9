# A disk that returned after `--trust-disk` acknowledged jobs that it did not have

**Found by** a tester, which is a model, on real processes. The last release does the same.

**How it showed.** One replica lost its disk and a second was away, so the group went on from a third that had missed some jobs. The second then returned with those. It never caught up.
With the third follower down, the leader still acknowledged 80 jobs, and 23 of them went with its disk.

**Cause.** Raft takes every committed entry to be the whole group's. A follower answers an append below its commit index with that index, and compares no terms. The returning replica had committed entries that the group had given up,
so the leader counted them for its own. It could never replace them either.

**Fix.** Each acknowledgement names the term that the follower has at that index. The leader counts none that differs from its own, and says so. The follower then drops its data, and recovers as one that has lost its disk.

**Turned down.** The tester proposed a check during recovery. A replica that was only cut off does not recover, and the test shows that it has the same fault. A check on the follower alone may see no proof before its first false answer.

**Test.** `TestADiskThatReturnsAfterItsGroupWentOnIsFilledAfresh`, for a stopped and a cut replica, and with the new log both shorter and longer than the old.

**Cost.** A number in each acknowledgement. At first the jobs that the group gave up were [erased from their last disk](bug-1243-trusted-empty-disks-pass-a-survivor.md).
