# A follower with a slow disk never recovered under load

**Found by** a model tester, who delayed a real replica's syncs by 400 ms.

**How it showed.** After a restart the follower kept up with the log, two syncs behind, but was not ready until the submissions stopped.

**Cause.** Recovery ends when the disk has all that the others reported. They report every 100 ms, and each report replaced the last, so the
goal moved faster than the disk.

**Fix.** Any report made since the start is enough for the proof, so each replica's shortest reported log is kept. Keeping the *first* would
not do: a leader may report entries and then lose them in a crash, and nobody could ever reach those.

**Test.** `TestAFollowerWithASlowDiskRecoversUnderSteadyLoad`.

**Cost.** None.
