# F99: a user's own keys stopped working after 20,000 jobs

**Found by.** A model tester, at 1eb30806.

**How it showed.** Every further submission was unavailable.

**Cause.** A scheduler counted each question about a job that was bound elsewhere as a refusal, and only its own jobs lowered the count.

**Fix.** Such a question counts only while the disk is full, which is what the bound protects. F97's fix would otherwise have brought this to every keyed job.

**Test.** `TestKeysThatAreBoundElsewhereAreNotCountedAsRefused`.
