# T23-3: a hold gave up its cap to a job that could not use it

**Found by.** A model tester, who tried our fixes of caps and singletons. It came with them.

**How it showed.** The promise was lost and made again at each submission.

**Cause.** The higher job was held back by a later one's claim, which was not counted.

**Fix.** It is counted.

**Test.** `TestAHoldKeepsItsCapFromAHigherJobThatCouldNotUseIt`.
