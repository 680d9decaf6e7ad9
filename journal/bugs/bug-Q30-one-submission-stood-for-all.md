# Q30: a banner, a lost answer or MaxSubmitJobs kept every workflow from starting

**Found by** two testers, which are models.

**How it showed.** Pilots came to their gates and idled, while the reason stayed that of an old `sbatch`. Under root, a banner had 50 jobs submitted to call for a reaper.

**Cause.** Any error of a queued pilot's `sbatch` was kept in the probe that all parts of one size share. A plain account has no job for a probe, so only a later good `sbatch` could clear it, and the error prevented that. All that `sbatch` printed was read as one number.

**Fix.** A queued pilot keeps its own failure, which ends when a scan shows its job. Probes have no part in that now. The number is the line that has its form, and Slurm is asked if several do. A banner before a listing is skipped.

**What failed on the way.** Letting a true refusal still stand for other workflows would have hung them, once the one that was tried again had been cancelled. Taking the last line that is a number could name another job of the owner's, which the check for a renaming plug-in would have cancelled.

**Tests.** `TestALostAnswerToASubmissionHoldsNoWorkflowUp`, `TestWorkflowsPastMaxSubmitJobsWaitAndLetTheOthersStart`, `TestAJobsNumberIsFoundAmongWhatSbatchPrints`, and `TestBridgeRunsAWorkflowAtAnUntidyCentre`.

**Cost.** Each workflow that Slurm refuses makes its own `sbatch`, once a minute.
