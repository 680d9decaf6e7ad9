# A survivor that stalled for 3 s lost its jobs to `--trust-disk`

**Found by** a tester, which is a model, on real processes, in reading [a fix](bug-1052-returning-disk-acks-what-it-lacks.md). The last release loses the jobs too, but leaves them on the disk.

**How it showed.** A group of five lost three disks. One survivor was behind, and the other paused as the empty replicas started. All 40 jobs were gone, and that fix then erased their last copy.

**Cause.** The flag lets a replica join on a majority's reports, and the empty ones were a majority by themselves.

**Fix.** An empty replica with the flag waits 30 s for every other's report, unless one of them leads, and logs whom it misses. A replica that has forked keeps a checkpoint of its data before it starts afresh.

**What stays.** The wait must end, since the flag is for a machine that is gone. A survivor that is away for longer loses its jobs, as the manual says.

**Tests.** `TestEmptyDisksThatAreTrustedWaitForASurvivorThatStalls`. The test of a returning disk looks for the copy, and now waits those 30 s in its set-up.

**Cost.** 30 s more of outage if a machine is gone as well, and the copy's space until it is deleted.
