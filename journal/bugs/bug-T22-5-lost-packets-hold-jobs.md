# T22-5: a few lost packets held failed jobs

**Found by.** A model tester, in trying a fix.

**How it showed.** With 1% of packets lost, jobs were held as if they had been cut off.

**Cause.** E11's fix remembered a single missed try of a route as a cut.

**Fix.** It takes three misses in a row.

[The related entry](bug-E11-failure-in-a-cut.md) has the design and names its tests.
