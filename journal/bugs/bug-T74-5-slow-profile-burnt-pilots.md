# T74-5: a slow profile burnt pilots without end

**Found by** a tester, which is a model. It came from the fix of [Q17](bug-Q17-slow-profile-on-slurm.md).

**How it showed.** With a profile of 65 s and a limit a minute under `MaxTime`, each pilot left as it arrived, and blamed its partners.

**Cause.** Its limit had no room for the profile, and leaving the gate was never counted.

**Fix.** Such a pilot is lost. The next asks for that much more time, and if that cannot fit after two in a row, the workflow fails and says why.
Whatever the cause, a workflow also fails once a piece has idled for four times its `max_idle`, and at least four hours.

**Tests.** `TestAPilotThatComesTooLateIsFollowedByALongerOneIfThatFits` and `TestAPieceWhosePartnersNeverComeDoesNotIdleWithoutEnd`.

**Cost.** A workflow on very busy clusters may fail where it would have started in the end.
