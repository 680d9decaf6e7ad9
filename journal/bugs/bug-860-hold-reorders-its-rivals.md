# A workflow was promised and displaced without end

**Found by** a tester, which is a model, on real processes, in reading [a fix](bug-700-holds-not-counted.md). No release has it.

**How it showed.** Two jobs of priority 5 waited, and the first one's owner submitted a workflow of priority 0. It lost its promise three times a second.

**Cause.** Its hold now counted against that job, which changed the order of the two. In the new order they needed its nodes. With the hold gone the old order was back, and so was the start.

**Fix.** We narrowed that change, and undid it when [another find](bug-866-promise-delays-a-higher-job.md) showed that that was not enough.

**Test.** `TestAHoldDoesNotReorderTheJobsThatCouldDisplaceIt`.

**Cost.** The bug that it fixed is open again.
