# A job within its limit times out if its launch was late

**Found by** a tester, which is a model, in reading new fixes. The script's agent was paused for 3 s at the launch of a two-node job. It exited with 0 after 8 s of its 10, and was `timeout`. The last release completes it.

**Cause.** Each node counted the limit from its own start. Since [a fix](bug-220-limit-on-another-node.md), the other node's limit went before the script's exit, even if it had no task.
If it had one, that was killed early, in the last release too.

**Fix.** A node that stands by is given its head start as overtime, if that is over 0.25 s, so it counts from the job's start. The parent tells a hetjob's other pieces when
the first started. Should that word not arrive, a node's limit counts only if it stopped tasks, and never if the node [answered at the exit](bug-066-completed-without-a-node.md).

**Tests.** `TestNoFaultThatAScriptCannotHaveFeltChangesItsOutcome` plays seeded mixes of late launches, lost agents, outages and deaths. The older property test varied only what was heard, and always started all nodes together.
Also `TestALateScriptThatIsUnheardTimesOutOnlyIfItLostTasks`, `TestANodeThatStandsBySaysWhetherItsLimitStoppedTasks`, `TestAHetjobsOtherPiecesAreToldOfALateScript` and `TestAHetjobsOtherPieceCountsItsLimitFromTheScriptsStart`.

**Cost.** One more order for each node that started early, and a field in reports and rows.

## With no scheduler

That word needs a scheduler and an agent. Without them, a late script's tasks were still stopped up to 4 s early. We had also listed het groups that Slurm runs, but those are refused at submission.

**Fix.** From 20 s before its limit, the watchdog of a script that started late tells its other nodes how long it has run, by the way that the roll call takes. They count from that, but from no later than their window closed, since the job's owner could say the same.
Giving every such node the whole 4 s was simpler. But in an outage, tasks of a job that timed out would then have had two SIGTERMs, one from `srun` and one from their node.

**Tests.** `TestALateScriptsTasksHaveItsWholeLimitOnANodeThatHearsNothing`, which now uses real watchdogs, and `TestNoWordOfALateScriptTakesANodePastItsWindow`.

**Cost.** A handshake for each other agent, only for a late script that comes so near its limit.

**Later.** A node that is cut off now [allows for the latest start](../a-doubt-about-a-limit.md).
