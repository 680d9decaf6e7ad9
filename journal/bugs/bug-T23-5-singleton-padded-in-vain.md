# T23-5: a singleton waits for nodes that it excludes

**Found by.** A model tester, who tried our fix of F138.

**How it showed.** It was to wait two days, beside two idle nodes that it could have.

**Cause.** It is always padded, and a reservation left too few for that.

**Fix.** None yet.

**What failed.** The commit "Mend caps beside more time, ranges, later claims and clusters that disagree" padded it only if a lot had too few others free. Other jobs then took those between its hold and its start, and 2 of 300 seeds missed a promised start. To wait is the lesser harm.

**Test.** `TestKnownASingletonIsPaddedWhileEnoughOtherNodesAreIdle` is expected to fail.
