# E20: guards took a live bridge for dead

**Found by** a review of the journal and the manual, by a model. Under `PrivateData=jobs`, a pilot that was stopped for 11 s had its job cancelled.

**Cause.** A pulse that is hidden, is a trigger or is late looks like one that stands still.

**Fix.** Before its verdict a guard calls the bridge's replicas. The leader's answer excuses a pulse that cannot be seen. It excuses one that is on show only twice, since a bridge that is cut off from Slurm can cancel nothing.

**Tests.** `TestBridgeIsNotTakenForDeadWhereSlurmHidesItsPulse`, on real Slurm.
