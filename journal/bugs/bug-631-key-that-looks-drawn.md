# A user's key in base32 is taken for one that had no answer

**Found by** a tester, which is a model, in reading [a fix](bug-075-key-makes-second-job.md). Its first use with a list of clusters, of which one was paused, ended as unknown. The last release makes the job. It is still open.

**Cause.** A key that a command drew has no signposts, so its repeat must hear from every cluster. Such a key is known only by its length and alphabet.

**It has no fix that is safe.** The last release draws 26 letters of base32, and each such string can come out. So one string can be a user's first try, which should make a job, or the repeat of an old command's lost try
to the silent cluster, which must not. The client and the schedulers that answer see the same in both cases. A prefix on new keys would only choose the second job. That is worse than an answer of unknown, which a repeat settles, so the fix that caused this stays.

**Test.** `TestAUsersKeyInBase32IsNotTakenForADrawnOne`, which is expected to fail.

**Settled** by [giving no success to a key in doubt](../keys-in-doubt.md).
