# `sshare -A Bio` also listed the account `bio`

**Found by** a tester, which is a model, on real processes, in reading [the fix](bug-1441-account-with-a-capital-needs-the-parent.md) that caused it. So did `sacctmgr`.

**Cause.** That fix adds the lower-case name on trial, and weighs it once the jobs have come. These two commands fetch no jobs.

**Fix.** They weigh it by the standings that came.

**Test.** `TestAccountsThatDifferOnlyInCaseAreKeptApart`.
