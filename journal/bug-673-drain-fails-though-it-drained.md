# `drain` exits with 1 after it has drained

**Found by** a tester, which is a model, on real processes, in reading [the fix](bug-040-start-just-after-a-drain.md) that made it wait. The schedulers were paused for 3.5 s, and a job was starting on a silent node. The last release exits with 0.

**Cause.** The wait of up to 7 s spends the command's own 10 s. It needs its own.

**Not fixed,** and no test shows it yet: it was found too late for a change to be tested.
