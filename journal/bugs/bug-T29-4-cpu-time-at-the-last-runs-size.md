# T29-4: `sacct` counted every run at the last one's CPUs

**Found by.** A model tester. The release has it too.

**How it showed.** A job that was requeued onto larger nodes had 896 CPU-seconds, and its runs added up to 176.

**Cause.** `CPUTime` was the whole charge times the CPUs in the listing, which are the last run's.

**Fix.** It is the sum over the same runs that `-D` prints.

**Cost.** That field now fetches the jobs' details, and the history of each that was requeued.

**Test.** `TestSacctCountsEachRunAtItsOwnCPUs`.
