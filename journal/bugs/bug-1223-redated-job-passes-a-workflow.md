# Once fast clocks were put right, a job ranked before an earlier workflow

**Found by** a tester, which is a model, on real processes. The last release kept this order, since it left both a day in the future.

**How it showed.** The parent and one cluster booted first, a day fast. A workflow came, and 3 s later a job. When the others had put the clocks right, the job started first.

**Cause.** A child [moves submissions back with the clock](bug-904-redating-swaps-two-jobs.md), but the parent dated its workflows at the correction.

**Fix.** While its time is a guess, the parent saves it every second. The next leader moves workflows back by the same rule as a child.

**Test.** `TestAWorkflowKeepsItsPlaceAmongJobsWhenFastClocksArePutRight`.

**Cost.** Two optional fields, and a small write each second while the time is a guess.

**What stays.** Each group knows the jump only to within a few seconds, so a job and a workflow that came closer together than that may swap. To mend that, the clock would have to tell every leader of its exact jump.
`TestKnownAWorkflowAndAJobThatCameTogetherUnderFastClocksSwap` is expected to fail.

**Later.** A guess now needs [a kernel or an admin to vouch for it](../vouching-for-clocks.md).
