# After a restore had failed on a write, the site did not start from its untouched data

**Found by** a tester, which is a model, on real processes, in reading [the fix](bug-843-cut-restore-cannot-be-repeated.md) that caused it.

**Cause.** That fix saved the authority, with the restore's mark, before the writes that may fail. `up` then gave the replicas credentials that outranked their own data.

**Fix.** The authority is saved early only in a folder with no site file, which is the case that needs it.

**Test.** `TestASiteStartsAsItWasAfterARestoreThatFailed`.

**What is left.** A crash between the authority's save and the renaming of the folders leaves the restore decided. The replicas refuse their old data and say why, and the restore must be repeated.
That breaks no promise, since the restore had not reported success, and the backup and the old data are whole.
