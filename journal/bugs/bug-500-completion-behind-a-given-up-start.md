# A completed job ran again if its next start was given up, and had never happened

**Found by** a tester, which is a model, as a lead from reading. A second one showed on real processes (as 652) that the first fix helped only while no node was free.

**How it showed.** The first attempt completes with its agent paused. The second goes to another paused agent, and is given up. The first agent returns and reports the completion, and a third attempt starts on its node.

**Cause.** A start that is given up counts as a run until its agent says otherwise, and a later run overrules an earlier completion. Workflows had the same fault once the fence had passed.

**Fix.** Only an attempt that is known to have begun overrules a completion. If one only may have, the job is held, as a workflow is whose end Slurm has forgotten. Word that it never began completes the job,
and word that it did releases it. If its agent returns and cannot say, the hold stays. A job that a person had already held gets the same words in its reason.

| Option | Why not |
| --- | --- |
| Keep the word, and weigh it when the second agent is heard | That was the first fix. The returning agent itself frees a node, so the third attempt comes first |
| Let the completion stand | The second attempt may have emptied the output |
| Wait for a fixed time | The job runs again after it, with no more reason than before |

**A fault of the fix.** A tester, also a model, upgraded a site whose job had been lost after a confirmed second start. Its row had no note of that, so it was held for good (852). All the earlier attempts of a row
from an earlier version are now taken to have begun (`TestAnAttemptFromBeforeAnUpgradeIsTakenToHaveBegun`).

**Tests.** `TestAJobThatIsKnownToHaveCompletedWaitsForWordOfAStartThatWasGivenUp`, its like for a workflow, and `TestAJobThatEndedUnheardIsNotRunAgainAfterAFalseStartThatWasGivenUp`.

**Cost.** If the second machine is dead for good, the job waits for its owner. A job's row and a loss's each have one more field.
The record that the audit reads now has the lifting of a scheduler's hold, as it has a user's release. At first the audit took any lifting on trust. It now wants, for each, a run of a later attempt than one that completed
(`TestASchedulerLiftsItsHoldOnlyAfterALaterAttemptHasBegun`).
