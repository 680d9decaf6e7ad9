# Thousands of workflows that are let in together start out of order

**Found by** a tester, which is a model, on real processes, on a crowded machine. The last release does the same. It is open.

**How it showed.** 3,000 waited for one job, with room for 2,000. Between 170 and 410 of the first 2,000 were passed. With 1,200 none was.

**Cause,** by reading. Only an array's tasks are paced. All the others ask at once, which takes longer than a child keeps a quoted start.

**No fix was tried.** Pacing every workflow that is not newly submitted may do.

**Test.** `TestKnownSeparateWorkflowsThatAreLetInTogetherAllAskAtOnce` is expected to fail. It shows the cause that we suspect, and not the order.
