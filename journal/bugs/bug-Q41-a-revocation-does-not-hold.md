# Bug Q41, with A13 and A25: a revocation or an expiry did not hold everywhere

**Found by** model testers. A13 and A25 were known, and were in no list of known issues.

**How it showed.**

- A backup that was taken during `tutti revoke` had the revocation and not the hold, so `release --restored` ran the user's job. A loss of data did the same.
- After any restore the hold came back as one that the job's owner could release.
- A booking was not held. A running job could requeue itself for ever.
- `events --follow` went on after its credential had expired.
- A user could release a job that an admin had submitted for them with `--hold`.

**Cause.** The command made the holds, with ordinary requests and once. A restore guessed which to make again from the difference of two lists. The stream checked only for a revocation, and a submission's hold was always the owner's.

**Fix.** [Each scheduler holds the jobs for itself](../schedulers-hold-revoked-jobs.md). A stream authenticates its caller again before each answer, and a follower that forwards a call says when the credential expires. A hold is an admin's whenever its maker is not the owner.

**Tests.** `TestARevocationPutsAnAdminsHoldOnJobsAgainAfterARestore`, `TestASchedulerThatWasDownHoldsARevokedUsersJobsAsItReturns`, `TestARevocationHoldsABookingAndARunningJobThatRequeuesItself`, `TestAStreamOfEventsEndsWhenItsCredentialExpires` and `TestOnlyAnAdminReleasesAJobThatAnAdminSubmittedHeld`.

**Cost.** A new row. Each revocation has every scheduler look at all its unfinished jobs, 1,000 in a batch.

Two leaks were [mended later](bug-Q41-prologs-output-and-strangers-mail.md).
