# Bug T75-1: one revocation after an upgrade blocked the way back

**Found by** a model tester, in the fix for [Q41](bug-Q41-a-revocation-does-not-hold.md).

**How it showed.** After `tutti revoke` with the new release, the previous one's `restore` and `up` refused `revoked.json` as damaged.

**Cause.** The fix had added a signed field to a user's revocation. That file outlives a restore, so the previous release must still read it.

**Fix.** A user's generation had an unused low half, which now says the same. The format and the signature are as they were.

**Not chosen.** A second record for the hold could arrive apart from the first. For a moment `--keep-jobs` would then look like a revocation from before the upgrade, which holds jobs.

**Test.** `TestARevocationSaysWhetherItHoldsJobsInFieldsThatEarlierReleasesRead`.
