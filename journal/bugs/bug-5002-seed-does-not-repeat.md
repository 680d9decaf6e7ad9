# 5002: a seed of the replicas' faults did not repeat

**Found by.** A run of the tests on busy cores.

**How it showed.** `TestASeedRepeatsExactly` failed about once in ten, and only on busy cores.

**Cause.** The seed broke a disk just after its replica had restarted. The store was then still compacting, in real time, so the replica failed at once or at its next commit. The fixes for slow disks had only moved the seed onto that pair of faults. I first suspected a map's order in them. A trace of every random draw hid the failure, since it gave the compaction time.

**Fix.** The fault waits until the store has stopped compacting, and 384 runs on crowded cores then passed. My first fix, 1756765d, broke only the log in this test. A second reader rightly called that a weaker workload.

**Test.** The same.
