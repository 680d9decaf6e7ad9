# E111: a signal to a waiting piece was acknowledged and dropped

**Found by** the developers, who are models, and shown on real processes by a model tester.

**How it showed.** `tutti signal USR1 ID+model` said that it was sent, and the model never had it.

**Cause.** Only the watchdog knew that there was no script to signal yet.

**Fix.** The parent refuses a signal for one piece until its script is known to have begun, as it does for a job that is not running. For a whole job or array, the history names the pieces that had not.

**A way not taken.** Keeping the signal until the script begins would kill it before it could set a trap.

**Test.** `TestNoSignalIsSaidToHaveReachedAPieceThatWaits`.
