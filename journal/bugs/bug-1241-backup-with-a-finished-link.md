# After the restore of a slow backup, a job ran beside its dependent's dependent

**Found by** a tester, which is a model, on real processes, in reading [a fix](bug-012-ids-and-moments-of-a-restore.md). The last release does the same.

**Cause.** The comparison of the copies looked only at unfinished jobs, so a quick job in the middle of a chain hid the link.

**Fix.** A finished job that has run counts too.

**Test.** Two cases of `TestASlowSiteIsCopiedAgainIfAJobIsAheadOfOneThatItWaitedFor`.
