# A cancelled job idles nodes at no charge

**Found by** a model, in the tests of fairness.

**How it shows.** A wide job's reserved start keeps nodes idle. Its owner submits another job and cancels the first. The second has the idle nodes, and the first cost nothing.

**Cause.** Backfill may not delay a reserved start, and only nodes that ran are charged. Both are promised.

**Why it stays.** A scheduler cannot tell a decoy from a job whose owner has changed their mind. Charging for idleness would change what `usage`, `history` and `sacct` mean, and would charge every
honest wide job. That is a new policy.

**Tried** in 2a2a571e, as E28: a cancel charged fair-share for the nodes that were then idle, for the job's whole wait. The decoy still won, since its victim's running job counts for more. Any honest cancel beside idle nodes paid too, and fair-share no longer matched the bills. It was removed.

**Test.** `TestKnownNodesThatIdleForACancelledJobAreFree` is expected to fail.

**No fix keeps the promises.** Until the cancel, the test's requests are those of an honest wide job, so promise 4 makes the nodes idle. After it, the owner has run nothing and holds nothing,
so by the stated usage their other job ranks first and must start. Any other outcome needs another definition of usage.
