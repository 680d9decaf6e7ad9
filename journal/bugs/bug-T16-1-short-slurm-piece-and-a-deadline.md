# T16-1: a guessed lead still fails a deadline if the Slurm piece is the shorter

**Found by.** A model tester who read that fix.

**How it showed.** On idle nodes, a workflow of 5 minutes on Slurm and 10 elsewhere, with a deadline 12 minutes off, was planned past its last start.

**Cause.** The fix for F157 works out the last start from the part's own limit.

**Fix.** A part with a deadline now carries the longest limit of its workflow, among all alternatives, to partners too.

**Test.** `TestBridgeKnowsThatAPieceElsewhereIsLonger`, on real Slurm.
