# F73: the wait at the gate used up MaxTRESMinsPerJob

**Found by** a tester, which is a model. Slurm killed a piece within its limit, and the workflow ran again, to the same end.

**Cause.** Slurm counts from the allocation, and the bridge from T. It then took any early timeout for the effect of a suspension.

**Fix.** A limit by which Slurm ends running jobs is checked against the lead, the limit and the grace together, so such a piece is refused before it runs. A timeout is a loss only if the job had reached Slurm's own time limit. One for a spent budget is a timeout.

**Cost.** A piece that asks for the whole of that limit must ask for some minutes less. The refusal says how many. Submitting its pilot later was not built: any wait at all is too much for a piece that uses its limit.

**Tests.** `TestALimitThatEndsJobsCountsTheWaitAtTheGate`, `TestAJobThatSlurmEndsBeforeItsOwnLimitWasNotSuspended`, and `TestBridgeRefusesWhatSlurmWouldDenyOrCutShort` on real Slurm.
