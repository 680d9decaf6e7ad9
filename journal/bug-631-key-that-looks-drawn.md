# A user's key in base32 is taken for one that had no answer

**Found by** a tester, which is a model, in reading [a fix](bug-075-key-makes-second-job.md). Its first use with a list of clusters, of which one was paused, ended as unknown. The last release makes the job. It is still open.

**Cause.** A key that a command drew has no signposts, so its repeat must hear from every cluster. Such a key is known only by its length and alphabet.

**No fix was tried.** A prefix would tell new ones apart, though not those that the last release drew. The fix that caused it stays, since a second job is worse than a refusal.

**Test.** `TestAUsersKeyInBase32IsNotTakenForADrawnOne`, which is expected to fail.
