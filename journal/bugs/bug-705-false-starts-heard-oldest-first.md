# Two false starts that were heard of oldest first left one uncounted

**Found by** a tester, which is a model, on real processes. The last release does the same.

**How it showed.** A job completed unheard, and its next two starts went to paused agents. All three agents returned before a fourth attempt, and the job ran again, as the third.

**Cause.** A false start may be counted only while no later attempt may have run, or two scripts could be told the same `TUTTI_ATTEMPT`. One that could not be counted at once was forgotten, in a child and in the parent.

**Fix.** It is kept with the job, and counted once the later ones have turned out false too.

**Tests.** `TestACompletionStandsBehindFalseStartsThatAreHeardOfInAnyOrder` and `TestAFalseStartIsCountedThoughALaterOneWasInDoubtWhenItWasHeardOf`.

**Cost.** Up to 32 numbers in a job's row. A workflow whose next start is already being agreed is still told the higher count.
