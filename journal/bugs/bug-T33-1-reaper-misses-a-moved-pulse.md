# T33-1: a reaper swept a live bridge whose jobs a plug-in had moved

**Found by.** A model tester, on a real Slurm. It is a gap in the fix of T29-9.

**How it showed.** With 75 rank jobs and slow commands, promised workflows' reservations were deleted again and again.

**Cause.** A moved job is the bridge's only once its script has been read, and a scan reads for half a second. Slurm lists the held pulse last, so a new reaper did not reach it.

**Fix.** The pulse is read first.

**A lead.** By reading, a new leader under such a plug-in also needs several scans to know all its jobs.

**Test.** `TestAMovedPulseIsKnownAtOnceBehindJobsThatAreSlowToRead`.
