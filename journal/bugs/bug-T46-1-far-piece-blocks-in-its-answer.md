# T46-1: a far piece that is no service blocks in a long answer to a sender that has gone (open)

**Found by.** A model tester, in the fix for [T45-1](bug-T45-1-writes-are-thrown-away.md). It is as it was before the fix of T39-5.

**Cause.** Nothing reads that script's socket once the far end has gone, and it is reset only when it has read all that arrived. With megabytes unread and a longer answer, that is never, and the workflow times out.

**Why it stays.** Dropping its writes hid a loss, which is worse than a timeout. A reset once it has neither read nor written for some time is left to try.

**Test.** `TestAnOrdinaryScriptsWritesToAReaderThatHasGoneDoNotSucceed` meets the block, but accepts it as it would a reset.
