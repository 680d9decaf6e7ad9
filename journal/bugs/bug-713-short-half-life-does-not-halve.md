# Usage decayed only once a minute, whatever the half-life

**Found by** a tester, which is a model, on real processes. The last release does the same.

**How it showed.** With a half-life of 2 s, 3 node-seconds from ten half-lives before outweighed 1 from just then, and the wrong user's job started first.

**Cause.** The step of decay was a fixed minute.

**Fix.** The step is a hundredth of the half-life, and at most a minute, so usage is within 1% of its true value. A pass that only decay calls for follows that step, but
comes no more often than one that follows a start.

**Cost.** With a half-life under 100 minutes, owners are ranked again more often. Nothing changes for a longer one.

**Test.** `TestUsageHalvesOnTimeWhateverTheHalfLife`.
