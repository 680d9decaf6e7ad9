# A restore undid a revocation that every replica had confirmed

**Found by** a tester, which is a model, on real processes. The last release does the same.

**How it showed.** An admin was revoked after the backup, from another copy of the authority. After a restore in place they could submit again.

**Cause.** The restore read the folder's list and the backup's, and moved the processes' own aside unread.

**Fix.** It merges those too. Each entry is signed, and a list that cannot be read is passed over.

**Left.** It cannot read the lists on other machines.
That breaks no promise, since a restore keeps only what came before its backup, and the manual says how to fetch later revocations first.

**Test.** `TestARestoreKeepsARevocationThatOnlyTheReplicasHaveHeard`.
