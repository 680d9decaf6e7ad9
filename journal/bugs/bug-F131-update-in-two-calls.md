# F131: `scontrol update` started a job with its old limit

**Found by.** A model tester, at 1eb30806.

**How it showed.** `Dependency= TimeLimit=10` freed the job, and the limit then came too late.

**Cause.** They were two calls.

**Fix.** They are one. Sending the limit first would have been simpler, but a shorter limit can start a job by backfill before it has its new dependency.

**Test.** `TestScontrolChangesADependencyAndALimitTogether`.

**What a tester then found.** A promised workflow was refused, since its limit is fixed. The two calls had worked because the dependency first ended the promise (T4-6). The one request now does the same: `TestAPromisedWorkflowTakesALimitWithADependency`.
