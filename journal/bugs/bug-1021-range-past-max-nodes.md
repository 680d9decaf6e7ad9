# 1021: a range grew past the partition's `MaxNodes`, and its start was lost again and again

**Found by** a tester, which is a model, on real Slurm. The last release has it too.

**Cause.** The bridge checked only a range's least size. Its quote had room for all idle nodes, and the parent grew the piece into that.

**Fix.** Such a quote now says how far each range may grow.

**A second form** was new since that release: a range that began below `MinNodes` was refused, by our check of a piece's least size. Such a range is now quoted from `MinNodes`, and the parent gives it no fewer.

**Tests.** `TestARangeGrowsNoFurtherThanAJobMay`, `TestARangeBeginsAtTheFewestNodesThatAJobMayHave`.

**Cost.** A field in quotes.
