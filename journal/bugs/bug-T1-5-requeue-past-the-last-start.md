# T1-5: a requeue failed a job that would have met its deadline

**Found by** a model tester.

**How it showed.** `tutti requeue` said that the job would run again, stopped it, and failed it for its deadline.

**Cause.** Nothing asked whether another start was possible.

**Fix.** A person's requeue is refused once the last start for a deadline or a reservation has passed. In an array, such tasks are left alone. A job's own request stands, since it says that the work is not done.

**Test.** `TestARequeueIsRefusedIfTheDeadlineAllowsNoOtherRun`.
