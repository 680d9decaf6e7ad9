# On islands of switches, a range beside another piece failed its workflow

**Found by** a tester, which is a model, on real processes, in reading the fix to bug 1022. In the last release that workflow waits for ever.

**Cause.** The room in a quote is that of all the part's pieces, over all islands. The parent grew the range to more nodes than any island has, and that size was refused for good.

**Fix.** Such a range does not grow.

**Cost.** It may get fewer nodes than there is room for. Growing it exactly would need the room of each piece in each layout.

**Test.** `TestARangeBesideAnotherPieceGrowsPastNoIsland`.
