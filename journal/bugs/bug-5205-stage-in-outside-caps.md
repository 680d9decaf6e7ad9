# 5205: a stage-in counted under neither `booking_node_hours` nor `max_job_limit`

**Found by** a model tester, by reading.

**How it showed.** In a unit test, a job under a cap of an hour could have a `prepare` of two, and a booking's used none of its allowance.

**Cause.** Both read only the time limit.

**Fix.** A booking's `prepare_limit` counts in its allowance. One of over the default minute may not pass `max_job_limit`. To cap their sum would refuse jobs that have the whole limit and any stage-in.

**Test.** `TestAStageInCountsUnderCapsAndAllowances`.
