# A job deep in the queue did not start in its gap

**Found by** a model, while measuring clusters with 250 kinds of node.

**How it showed.** A job whose reserved start was now did not start. Eight random queues of 10,000 to 20,000 jobs did not show it again. It takes a long gap whose end depends on thousands of
earlier entries, which the test builds with a job that needs every node.

**Causes.** There are two.

1. A long pass that has been too bold is followed by a more careful one. That came a moment too soon to be allowed to go on from a copy, and so was put off for 4 s. With seven steps
   of caution, the job started after 27 s or more in a queue that did not change at all.
2. A pass that goes on from a copy is given up after 100 ms if the queue has changed.

**Fix.** For the first, the next pass waits the 5 ms. `TestADeepGapIsFilledWithinSecondsIfTheQueueIsStill` shows it. It costs nothing.

**Why the second stays.** A start that was found on an old copy may delay a job that has come since, or one that an early end has moved forward. Letting the pass run on would trade an idle node
for the order of starts. It could go on past arrivals that rank behind it, but not past ends, which a large cluster has every second. Only a much faster plan would close it.
`TestKnownADeepGapStaysEmptyWhileTheQueueChanges` is expected to fail.
