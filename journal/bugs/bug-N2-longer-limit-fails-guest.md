# N2: a longer limit was acknowledged, and then failed the guest

**Found by** a tester, which is a model. The limit passed the host's, or the quota.

**Cause.** The home checked only its own policy, and the host's refusal was final.

**Fix.** The home refuses a limit that the partner's terms rule out. A guest that has grown past what is left of the quota waits for room.

**Tests.** In `hosting/record_test.go`, `TestALongerLimitIsRefusedOrWaitsButNeverFailsAGuest`.
