# T28-1: an agent that returned with an empty folder had a completed job run again

**Found by** a model tester.

**How it showed.** The job was requeued at once, though its receipt lay in the shared folder.

**Cause.** Receipts were looked for, and heard, only while an agent was silent.

**Fix.** A script that has started, and that an inventory lacks, is written off only once that agent and up to five others have looked, or after 3 s. Until then it is not shown as running.

**What failed.** Our first form always waited 3 s, and two tests of how soon a loss is told failed. So agents now also say when they have found nothing.
An agent that is told to stop a share which it lacks answers that it never started. That answer is ignored during the wait.

**What stays.** Nobody removes such a receipt. None is looked for if the agent returns as another machine, or if the script's start was never heard. Both were only read.

**Test.** `TestAReceiptIsFoundThoughItsAgentReturnsWithAnEmptyFolder`.
