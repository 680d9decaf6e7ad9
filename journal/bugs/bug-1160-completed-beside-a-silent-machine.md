# A completed job ran again if another of its machines was only cut off

**Found by** the developers, who are models, in comparing the promises with the last release's. [The fix of a false completion](bug-066-completed-without-a-node.md) had caused it, and had added an exception to promise 2.

**How it showed.** A job's second machine is cut off, and its script then exits with 0. At the node timeout the job was requeued, and it ran again unless the machine was heard first. The last release let it complete.

**Cause.** Take two jobs that run `ssh other work; echo done`, and whose other machines go silent at the same moment. In one the work had just finished, and a cable was pulled. In the other the machine lost power first.
Every process that can be asked has seen the same. We had concluded that one of the two must be answered wrongly, but neither need be answered yet.

**Fix.** A run whose loss is dated by silence alone also says how it ended if those machines lasted. If that is a completion, of every piece, the job is held, as [others that may have completed](bug-500-completion-behind-a-given-up-start.md) are.
Word that the machine lasted completes it. Word that it failed, an admin's that it is dead, or its owner's release runs it again. The exception has gone from the promise.

| Option | Why not |
| --- | --- |
| Let the completion stand | A dependent runs with no results, if the machine had lost power |
| Let it stand if no step was on that node | A script can use a node, and feel its loss, with no step |
| Hold it for a fixed time | It runs again after that, with no more reason than before |

**Tests.** `TestALossThatRestsOnSilenceAloneSaysWhatElseMayHaveHappened`, `TestAWorkflowThatHasCompletedUnlessASilentMachineFailedWaitsForWordOfThat`, and on real processes
`TestWorkThatExitsWithZeroWhileAnotherMachineIsCutOffWaitsForWordOfThat`. That failed once as first written, probably because it could pause the node before `srun` had ended. It now waits for that.

**Cost.** If the machine is dead for good and nobody says so, such a job waits for its owner, where it ran again within 15 minutes. That is a known issue, and the last release did not run it again either
(`TestAWorkflowThatExitsWithZeroBesideAMachineThatIsDeadForGoodRunsAgain` is expected to fail). The outside check now releases those once its faults are over, and its rules are unchanged.
A run's status and a lost share's row each have one more optional field.

**What is left** is [the old limit](bug-003-completed-but-unheard.md). A machine that is known to have died, and left no record of when, is taken to have done so as it fell silent.
A workflow of which some node is known not to have started runs again, as promise 1 has it. One that is only unheard is [a doubt too](bug-1508-completed-with-an-unheard-start.md).

**The outside check.** A second reader, a model, found that its releases made it less strict: nothing asked whether a hold was called for, the old excuse for any silent machine still stood, and a refused release crashed the judge.
It now wants a completed attempt and a silent machine behind each such hold, and excuses a second run only for the script's own machine, a declaration or a release. It waits 20 s for machines that return before it releases anything.

**Later.** Such a job is now held until it is heard of or settled: see [the two contracts](../two-contracts.md).
