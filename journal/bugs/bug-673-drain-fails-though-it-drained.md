# `drain` exits with 1 after it has drained

**Found by** a tester, which is a model, on real processes, in reading [the fix](bug-040-start-just-after-a-drain.md) that made it wait. The schedulers were paused for 3.5 s, and a job was starting on a silent node. The last release exits with 0.

**Cause.** The wait of up to 7 s spends the command's own 10 s. It needs its own.

The same mistake cut the wait short when a second cluster had used up the timeout: the first one's nodes were reported as drained, and a job could still start on them.

**Fix.** The wait has its own 7 s, and only an interrupt ends it sooner.

**Test.** `TestTheWaitForAStartOutlastsTheTimeout`.

**Cost.** A command may take 7 s more than its `--timeout`.
