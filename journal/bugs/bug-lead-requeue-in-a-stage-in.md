# A stage-in's request to requeue did nothing

**Found by** a model tester.

**How it showed.** `tutti requeue` said that the job would run again.

**Cause.** The stage-in's watchdog took the wish, and no run read it.

**Fix.** It is refused.

**Test.** `TestAStageInsRequestIsRefused`.
