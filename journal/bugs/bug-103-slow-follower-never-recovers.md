# A follower with a slow disk never recovered under load

**Found by** a model tester, who delayed a real replica's syncs by 400 ms.

**How it showed.** After a restart the follower kept up with the log, two syncs behind, but was not ready until the submissions stopped.

**Cause.** Recovery ends when the disk has all that the others reported. They report every 100 ms, and each report replaced the last, so the
goal moved faster than the disk.

**Fix.** Any report made since the start is enough for the proof, so a report stands for as long as four of the replica's own writes take. A shorter log
replaces it at once: a leader may report entries and then lose them in a crash, and nobody could ever reach those.

**A wrong fix.** At first the shortest report was kept for good. That was safe, but 2 of 400 new random seeds failed: a replica said that it was ready while it was a whole snapshot behind, so
losing the leader then stopped the group for seconds.

**Tests.** `TestAFollowerWithASlowDiskRecoversUnderSteadyLoad` and `TestAReplicaThatIsFarBehindHasNotRecovered`.

**Cost.** None.
