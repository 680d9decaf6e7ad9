# A later job passed most of a large ensemble

**Found by** a tester, which is a model, on real processes.

**How it showed.** An ensemble of 2,000 tasks of priority 5 was acknowledged. The next command's job, of priority 0, took 500 of their nodes for a day. The last release does the same.

**Cause.** A task reached its clusters only with its first ask, and 256 ask at a time.

**Fix.** A task that must wait to ask has its parts queued meanwhile.

**Test.** `TestTheTasksOfALargeEnsembleKeepTheirPlacesUntilTheyAsk`.

**Cost.** One more message for each such part. On a crowded machine 1,900 tasks were all running after 2.9 and 3.2 s, against 2.4 s twice before.

**What stays.** A task with alternatives has no parts to queue until it has compared them, which waits for the same turn. No fix was tried for that. `TestKnownAJobPassesTheTasksOfANewArrayWithAlternatives` is expected to fail.

**Since then.** Such a task now stands in line as its first combination: see [whole changes](../whole-changes.md).
