# T79-2: the release that `revoke` printed ran a completed job again

**Found by** a model tester.

**How it showed.** A restore had set a job apart as ended, and its owner had held another. The owner was revoked, and the admin ran the `tutti release` that the command printed. Both jobs ran.

**Cause.** A job has one hold. A revocation replaced it with an admin's, and a release ends any.

**Fix.** The ticket keeps the hold that lies beneath a revocation's, and a release goes back to it. A doubt or a restore that comes after the revocation counts too. `--rerun` still ends both.

**Not chosen.** The command could have printed only the jobs that had no other hold. The rest would have kept an admin's hold, which nobody could end without starting them.

**Test.** `TestTheReleaseOfARevocationsHoldEndsNoOther`. The tester's script passes.

**Cost.** A job that both a restore and a revocation hold takes two releases.
