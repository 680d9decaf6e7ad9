# Bug 5300: an adopted job showed the limit that it had before that was lowered

**Found by** a tester, which is a model.

**How it showed.** It showed an hour, and its nodes enforced 100 s.

**Cause.** Adoption took only a longer limit from the nodes.

**Fix.** It takes any that differs by more than a start's 4 s of slack.

**Test.** `TestAnAdoptedJobHasTheLowerLimitThatItWasGivenSince`.
