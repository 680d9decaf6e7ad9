# A charge that was corrected late was in no bill

**Found by** a tester, which is a model, on real processes. [An earlier fix](bug-650-between-two-histories.md) had noted a part of it. The last release has it too.

**How it showed.** A job was cancelled, `usage --until` billed it, and it then took its grace, or ran on behind a paused agent. `usage --since` had nothing, so the bills came to 257 of its 2,044 node-seconds, and the first period now gave another answer.

**Cause.** A correction replaced the charge in the job's row, which stayed in the period in which its end was heard of.

**Fix.** A finished job keeps each change to its charge, with its time and cluster. `usage` asks also for the jobs that were corrected in its period, and counts each change in the period of its own time.

| Option | Why not |
| --- | --- |
| Move the job to the period of its last correction | It would be billed twice |
| Keep it out of the history until nothing more can be heard | A dead machine is never heard, and a job that has left the queue must be in the history |

**Tests.** `TestAChargeThatIsCorrectedLateIsInTheNextBill`, `TestWhatACancelledWorkflowGoesOnToUseIsInALaterBill` and `TestACorrectionCountsInItsOwnPeriod`.

**Cost.** Optional fields in rows, summaries and the request. `history` and `sacct` list jobs with their whole charges, so their sum for a period can differ from `usage` by its corrections.
A period's line can have node-hours and no job, or be slightly negative. An ordinary job that an earlier version finished has its first correction in its own period, as before.
