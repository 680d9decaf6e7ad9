# No loss stands before its evidence is in

This closes G6, T28-7, 5700, and the half of G10 that is about stage-ins. It narrows G12 to S1, which [the explorer found later](scripts-in-the-simulator.md). Model testers found them on real processes, and the explorer then found four more with scripts.

**The problem.** Each was a second way to a verdict, which passed by a check that the usual way made.

| The way round | What came of it | Now |
| --- | --- | --- |
| No look for a receipt if the start was never heard, the agent returned on another machine, the script was to restart, or the job had `no_requeue` | A completed job ran again, or failed | One test, `leavesReceipt`, for whichever share last had the script. Every share that is given up notes its folder |
| No look if the job had a choice and all of the cluster's machines were silent (T28-7) | The same | The exception is gone |
| A look with no answer in 3 s counted as no receipt | The same | It is repeated for up to 15 s. If the agent falls silent, the usual fence and looks follow |
| A share that had left for a restart could tell nothing, and the scheduler declared the timeout itself (G12) | A completed job ended as `timeout` | The old script counts as running until it is heard. An exit from before the request stands. A later one gives way to the restart, or to a requeue if word comes past the limit |
| An order to start again that went to a dead agent counted as a lost node (5700) | A requeue | The restart is repeated |
| A stage-in's failure was the job's, though its node had been shown as down (G10) | The job failed for good | It is an interruption, like one that was frozen. The fifth holds the job |
| A record from before its script's start was dated as if it had run since the boot | A lost service did not hold its workflow | It is dated by the last sign of life |

**Wrong guesses.** The script of G6 already passed, by [T28-1](bugs/bug-T28-1-empty-folder-skips-the-receipt.md) and [T35-1](bugs/bug-T35-1-inferred-loss-skips-the-receipt.md). We mended the two ways that those entries had left, and thought that was all. The explorer found three more within minutes.
Our first repeated look had rounds of 3 s, and a test of how soon a new leader frees a dead machine failed. The rounds are now 1 s.

**Options that were not built.**

| Option | Why not |
| --- | --- |
| One package for the ends of attempts, in place of the child's and the parent's files | Both already ask `jobspec.Decide`. Every one of these bugs was in the evidence that the fleet gives it |
| Give up every share that an inventory lacks, with a fence that lasts for the looks | It would remove the separate wait. But each such job would be requeued, and its partners stopped, before the receipt took that back |
| An agent saves each order first, and one that its folder lacks is sent again (5700) | An old copy of the folder lacks it too, and the script may then have run. To repeat the restart needs no such proof |
| Hold a job whose stage-in failed in a cut, as for a script | A stage-in runs afresh for each try, so another run harms nothing |

**The price.** A job with an alternative now waits while every machine of its cluster is silent, where it went elsewhere after 12 minutes. `tutti dead` ends that wait. A scheduler that hears none of its machines is more likely to be cut off than to have lost them all.
A restart that is repeated is counted twice.

**Tests.** `TestAReceiptIsFoundHoweverItsAgentReturns`, `TestNoLossStandsBeforeTheLooksAreAnswered`, `TestAPieceWithAChoiceThatCompletesWhileAllAreCutOffWaitsForALook`, `TestAnExitThatNoOrderToRestartHadReachedIsNoTimeout`,
`TestAPieceStartsAgainThoughAnOrderWentToAnAgentThatHasRestarted` and `TestAStageInThatFailsWhileItsNodeIsOutOfTouchIsTriedAgain`.
