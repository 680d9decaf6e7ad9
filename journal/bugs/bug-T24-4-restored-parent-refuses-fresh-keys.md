# T24-4: a restored parent refused "a or b" while b was away

**Found by.** A model tester, who tried our fixes of restores. It came with 08f54dd1.

**How it showed.** `submit -M a,b`, with no key of the user's, hung for 12 s and exited with 6, though a was idle.

**Cause.** The parent waited for b's keys even if the client had just drawn this one.

**Fix.** It takes a fresh key at once. That alone would let a client which retries right through a restore run its workflow twice.
So the client stops calling a key fresh once a try has had no answer. Older clients do not.

**Left as it is.** Any other key still waits, and the command exits with 6: that key may indeed have made a job. The manual now says so.

**Tests.** `TestARestoredParentTakesAFreshKeyWhileAClusterIsAway` and `TestAKeyIsNotFreshAfterALostAnswer`.
