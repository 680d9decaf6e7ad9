# A cut that healed ended joint starts

**Found by** a tester (a model), on real processes.

**How it showed.** The parent was cut off from one cluster for 4 to 15 s. Just after the heal, a day-long job of priority 0 took a waiting workflow's nodes on another.

**Cause.** A workflow has no joint start while a cluster's clock is out of step. After a cut the session opens before the clock has been read again, and that counted as out of step.
A guard covered only the session's first aim.

**Fix.** A clock ends joint starts once it has been out of step for 25 s of one session, as a closed link does.

**Test.** `TestAClockThatIsOutOfStepEndsAJointStartOnlyIfThatLasts`.

**Cost.** Partners keep their nodes for 25 s longer when a clock is really wrong.

**What failed.** A scenario with a cut of 8 s passes without the fix too. We did not find out why, and test the parent alone.
