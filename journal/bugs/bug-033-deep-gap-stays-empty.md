# A job deep in the queue did not start in its gap

**Found by** a model, while measuring clusters with 250 kinds of node.

**How it showed.** A job whose reserved start was now did not start. Eight random queues of 10,000 to 20,000 jobs did not show it again. It takes a long gap whose end depends on thousands of
earlier entries, which the test builds with a job that needs every node.

**Causes.** There are two.

1. A long pass that has been too bold is followed by a more careful one. That came a moment too soon to be allowed to go on from a copy, and so was put off for 4 s. With seven steps
   of caution, the job started after 27 s or more in a queue that did not change at all.
2. A pass that goes on from a copy is given up after 100 ms if the queue has changed.

**Fix.** For the first, the next pass waits the 5 ms. `TestADeepGapIsFilledWithinSecondsIfTheQueueIsStill` shows it. It costs nothing.

For the second, a pass now goes on past new jobs, and checks before a start that they all rank behind it. `TestADeepGapIsFilledWhileJobsArriveBehindIt` and `TestADeepGapIsNotFilledAheadOfAHigherArrival` show that.
Such a pass takes up to half of the leader's time while it lasts, as it does in a still queue.

**What stays.** An end or a cancel may move any higher job forward, and only a new plan can say whether into the gap. Letting the pass run on would trade an idle node for the order of starts. Only a much faster plan would close it.
`TestKnownADeepGapStaysEmptyWhileTheQueueChanges` is expected to fail.

**Since then.** A pass also goes on past cancels behind its starts. It keeps only the first place in the order at which anything came or went. The known test now has its changes ahead of the job.
