# F76: `tutti exec` outlived its credential

**Found by.** A model tester, at 1eb30806.

**How it showed.** An admin for an hour kept a shell in a user's job after that hour.

**Cause.** The API checked revocation and expiry at each request. The stream to a node had a check of its own, for revocation alone.

**Fix.** Both ask `Revocations.Caller`, the stream at every read.

**Test.** `TestACommandInAJobTakesNoInputOnceItsCredentialHasExpired`.
