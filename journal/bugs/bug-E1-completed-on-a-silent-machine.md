# E1: a job that completed on a silent machine ran again

**Found by** the developers, who are models, and shown on real processes by a model tester.

**How it showed.** A script completed while its agent was paused. The machine stayed silent past the fence, and the job ran a second time.

**Cause.** The only way out for the word of an exit was through the machine's own agent.

**Fix.** A watchdog whose exit with 0 has not been saved within 1.5 s leaves a receipt in the working folder, with the owner's rights. In the last 16 s before the job could run again, other agents take turns to look for it.
The fleet hears it as it would the silent agent, so every rule for late word applies, a request to requeue included. It frees no node, since the owner could have written it.

**Ways not taken.** Holding every job at its fence breaks the promise that one whose machine died runs again. Having the next attempt's launcher look would start a workflow's other pieces first.

Later, a fence that passed with no leader, or with no other agent in touch, was lifted with no look. It now stays until five agents have lately been asked (`TestAFenceThatPassesWhileNobodyCanLookForAReceiptWaitsForThat`). At first the job started all the same, since the plan took the fence for a mere time, as a model tester showed (T22-8, `TestAJobWhoseFencePassesWithEveryAgentAwayWaitsForALookAtItsReceipt`). That delays such a run by about 5 s.

**Cost.** A hidden file lies in the working folder until the machine is heard, and for good if it never is.

**What stays open.** With no folder that two machines share, or a cut from the file system too, the schedulers and every other machine have had the same messages as after a death ([bug 003](bug-003-completed-but-unheard.md)).
A workflow [with a choice](bug-T28-7-workflow-skips-the-receipt.md) whose whole cluster is silent runs again with no look, since another cluster may have it. A pilot on Slurm leaves only its own receipt, with Slurm.

**Test.** `TestAJobThatCompletesOnAMachineThatStaysSilentDoesNotRunAgain` and `TestAReceiptBringsARequestForAHold`. `TestKnownAScriptThatCompletesUnheardAndLeavesNoReceiptRunsAgain` is expected to fail.
