# A change called a starting job `unknown`

**Found by** a tester (a model), as a lead.

**How it showed.** `tutti priority` answered "unknown; no word from" the job's node.

**Cause.** `Update` waits for news of a launch before it describes the job. `Change` did not.

**Fix.** Both use one wait.

**Test.** `TestAChangeWaitsForNewsOfTheLaunch`.
