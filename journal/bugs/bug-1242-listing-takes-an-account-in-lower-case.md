# `squeue -A Bio` listed bio's jobs while Bio had none

**Found by** a tester, which is a model, on real processes, in reading [a fix](bug-1024-scancel-takes-an-account-in-lower-case.md). The last release does not.

**Cause.** That fix took an account with no job in the listing for one that the site lacks.

**Fix.** The parent is asked.

**Tests.** `TestAccountsThatDifferOnlyInCaseAreKeptApart` and `TestTheParentSaysWhichAccountsTheSiteLacks`.
