# T23-5: a singleton waited for nodes that it excluded

**Found by.** A model tester, who tried our fixes of caps and singletons. It came with them.

**How it showed.** It was to wait two days, beside two idle nodes that it could have.

**Cause.** It was always padded.

**Fix.** It is padded only if a lot has too few others free.

**Test.** `TestASingletonIsNotPaddedWhileEnoughOtherNodesAreIdle`.
