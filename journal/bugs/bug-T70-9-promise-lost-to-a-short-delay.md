# T70-7, T70-9: a boot or a short suspension cost the next workflow its promised start

**Found by** a tester, which is a model.

**How it showed.** A start was given up with "its node has been taken", for a suspension of 3 s in the job before it. It was also given up when Slurm moved the end of the bridge's own pilot by the time of a boot.

**Cause.** Any overlap with a reservation was final if the hold had no other nodes, and a suspended job was given a whole limit more.

**Fix.** A hold that cannot move stays for as long as the work in its way may leave in time for its pilots. A pilot's end is put back to its reservation's.

**Tests.** `TestAHoldKeepsItsStartWhileTheJobBeforeItMayLeaveInTime` and `TestAPilotsEndIsPutBackOnceItsNodesHaveBooted`.

**Cost.** A start that is lost after all is given up later, as late as T.
