# A job whose tasks were killed at the limit completed

**Found by** a tester, which is a model, in trying to break the fixes to outcomes. Each node counts the limit from its own start. A script that saw its tasks die through a pipe of its own reached its last line, in 2 runs of 17 with no fault.

**Cause.** The limit of a node that stands by was ignored, on the ground that only the script's agent knows whether it finished in time.

**Fix.** It still stops nothing, but it is a fact, and goes before an exit that follows it. So does the limit of a hetjob's piece, unless that is shorter than the script's.

**Tests.** `TestAScriptThatExitsOnceAnotherNodeHasReachedTheLimitHasTimedOut`, and a case of `TestNoOrderOfReportsChangesAWorkflowsOutcomeOrCulprit`.

**Cost.** It timed out [jobs whose launch was late](bug-301-late-launch-times-out.md), until only a limit that stopped tasks was counted.

**Rejected.** Letting the other nodes outlast the limit by the start window, since their tasks would then outlive the promised 7 s when an agent is paused.
