# P2: the page hid a job's choices, and that it was stopping

**Found by.** A model tester, at 1eb30806.

**How it showed.** Where showed one alternative. An ordinary job in its grace read plain `running`, in the commands too.

**Cause.** The column ignored the choices, and only the parent gave such a reason.

**Fix.** The column follows `tutti queue`, and a cluster gives the reason for a requeue or a preemption.

**Test.** `TestPageShowsAllOfAJobsChoicesAndThatOneIsStopping`.
