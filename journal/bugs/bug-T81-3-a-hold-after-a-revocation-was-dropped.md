# T81-3: a hold that came after a revocation was dropped

A model tester found it in the fix of T79-2. `tutti hold` of a revoked user's job exited with 0, and the release that `revoke` had printed then started that job.

**Cause.** A revocation's hold looks like an admin's, so another hold was taken for no news. Only the hold from before the revocation was kept beneath it.

**Fix.** Any person's hold, `requeue --hold` included, now goes beneath the revocation's.

**Test.** `TestAHoldThatComesAfterARevocationOutlastsItsRelease`.

**Left.** The tester once saw a release that named both an array and one of its tasks lift both of that task's holds. That is not traced.
