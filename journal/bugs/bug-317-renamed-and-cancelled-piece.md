# `scancel` of a renamed piece was missed while its bridge was away

**Found by** a tester, which is a model, in reading new fixes. Once Slurm had forgotten the job, the workflow ran again. The last release does the same.

**Cause.** The bridge knows a pilot by its number, but the reaper has no log and went by names alone. So it did not pair the job with its receipt. Nor did it wait for
a renamed job to end, or call for another reaper at that end, which a piece that outlasts one reaper's shift needs.

**Fix.** A receipt has its pilot's number, and the reaper pairs them by that and the owner. It also waits for any job that has started in one of the bridge's reservations,
or that a receipt names. It cancels none of those, since they may be the owner's other jobs. It remembers them, because a job that is ending loses the name of a reservation that is deleted.

**What is left.** A pilot of the last release writes no number, so it is still paired by name.
That is a case of the known issue of an end that Slurm has forgotten: an `scancel` that no reaper saw.

**Tests.** `TestReaperWatchesJobsThatMayBeRenamedPilots`, and on real Slurm `TestBridgeLearnsOfAScancelThatSlurmHasForgotten/renamed`.
