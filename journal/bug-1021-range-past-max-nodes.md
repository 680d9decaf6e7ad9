# 1021: a range grew past the partition's `MaxNodes`, and its start was lost again and again

**Found by** a tester, which is a model, on real Slurm. The last release has it too.

**Cause.** The bridge checked only a range's least size. Its quote had room for all idle nodes, and the parent grew the piece into that.

**Fix.** Such a quote now says how far each range may grow.

**Test.** `TestARangeGrowsNoFurtherThanAJobMay`.

**What is left.** A range that begins below `MinNodes` is refused at once, with that reason. The parent sizes a range only after it has a start for the least size, and growth cannot be made a must.
