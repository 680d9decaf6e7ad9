# T10-5: `wait --json` printed the environment of a job with a choice

**Found by.** A model tester.

**How it showed.** Its owner's tokens were in the output.

**Cause.** F187's fix added the pieces as asked for, and only the chosen ones were cleared.

**Fix.** Every option of both lists is cleared.

**Test.** `TestAWaitDropsTheEnvironmentOfEveryChoice`.
