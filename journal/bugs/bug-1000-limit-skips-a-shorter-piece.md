# A new limit did not reach a workflow's shorter piece

**Found by** a tester, which is a model, on real processes. The last release does the same.

**How it showed.** Pieces had limits of 1 minute and 2 s. `tutti limit --to 1m` succeeded, and the short piece timed out after 2 s.

**Cause.** A change that is no news is skipped, and the workflow's limit for that purpose was its longest piece's.

**Fix.** A workflow has one limit only if all its pieces agree and it has no alternatives, or if it has been changed before.

**Test.** `TestANewLimitThatEqualsTheLongestGoesToEveryPiece`, also for an ensemble.
