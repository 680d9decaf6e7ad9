# Q32: a pilot waited for ever under MaxWall, or after a sleep

**Found by** a tester, which is a model.

**How it showed.** A 10-minute piece never started under a QOS that allows 30. Another was never queued again, after its bridge had slept between the pilot's first call and its gate.

**Cause.** Without `DenyOnLimit` Slurm takes a job that is too long, and never starts it, whatever its `--time-min`. And a pilot that had called was never submitted again, though nothing gave it up.

**Fix.** If a pilot's reason names a bound on one job's time, the next asks for half as long to wait. If the shortest is too long, the workflow fails and says why. A pilot that Slurm had, no longer has, and that is silent, is lost like any other.

**What failed on the way.** Going straight to the shortest limit would leave a 20-hour piece under a bound of 24 hours only a minute to wait for its partners.

**Tests.** `TestAPilotAsksForLessUntilItFitsItsQOS` and `TestAPilotThatCalledAndThenVanishedBeforeItsGateIsReplaced`.

**Cost.** A few cancelled jobs in Slurm's accounts: two for that piece.
