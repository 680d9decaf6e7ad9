# T26-5: more time was refused under a cap that had room

**Found by.** A model tester, who tried our fix of T23-1.

**How it showed.** Two nodes of eight would have been in use.

**Cause.** All of today's runs were counted.

**Fix.** Only those that last until then are.

**Test.** `TestMoreTimeUnderACapGoesByWhatAHoldMayNeed`.
