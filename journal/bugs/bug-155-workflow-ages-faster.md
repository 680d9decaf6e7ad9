# A workflow aged faster than Slurm's jobs

**Found by** a tester, which was a model, on real Slurm. With a weight on age, a workflow passed its owner's like job from 20 s earlier.

**Cause.** The bridge added the workflow's age up to the instant. Slurm adds its jobs' ages up only every `PriorityCalcPeriod`, which is 5 minutes.

**Fix.** An older job also ranks higher if it would with that much less age on the workflow's side. Simply taking the period off the workflow's age was my first idea, but then younger jobs
would pass it just after each calculation. For jobs that differ only in age, the order is now exact. Otherwise a doubt of 5 minutes' age goes to the older.

**Test.** `TestWorkflowAgesNoFasterThanSlurmsJobs`.
