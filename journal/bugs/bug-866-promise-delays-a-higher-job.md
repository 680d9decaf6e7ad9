# The promise of the workflow that ranked last delayed the job that ranked first

**Found by** a tester, which is a model, on real processes, in reading [a fix](bug-700-holds-not-counted.md). No release has it.

**How it showed.** A workflow of ten hours was promised behind two jobs. The first of them, an account-mate's, then waited for it.

**Cause.** The new hold counted against the account, so the two jobs changed places, and the first no longer fitted before the hold.

**Fix.** We undid that change. A hold again counts only against what ranks after it.

**Test.** `TestAPromiseDelaysNoAccountMateThatRanksAhead`.

**Cost.** The bug that it fixed is open again.
