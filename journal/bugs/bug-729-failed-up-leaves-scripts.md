# An `up` that failed left running the scripts that it had started

**Found by** a tester, which is a model, on real processes. The last release does the same.

**How it showed.** One cluster could not start, and another began a queued job meanwhile. `up` stopped every process, and the script ran on with nothing to show or cancel it.

**Cause.** It stopped only replicas and agents.

**Fix.** It also stops the scripts that have appeared since it began. To stop them all, as `down` does, would have killed the jobs that are meant to run through an upgrade.

**Cost.** Such a job is requeued as after `down`, or fails if it has `no_requeue`.

**Test.** `TestAnUpThatFailsStopsOnlyTheScriptsThatItStarted`.
