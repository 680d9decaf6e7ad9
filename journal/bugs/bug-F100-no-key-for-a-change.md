# F100: the Go client withheld the key of a change

**Found by.** A model tester, at 1eb30806.

**How it showed.** The repeat that the manual prescribes sent a second signal.

**Cause.** The key was drawn inside the call, and only a submission's was put in the error.

**Fix.** Every call whose request has a key names it.

**Test.** `TestALostAnswerIsUnknownOnlyForAChange`, which now sends a signal too.
