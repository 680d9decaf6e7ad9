# F154: a short piece was refused for its sibling's limit

**Found by** a tester, which is a model. A piece of 10 minutes failed in a partition that allows 30.

**Cause.** The bridge used a part's longest limit for all its pieces.

**Fix.** A piece's own limit is used for the partition, the accounting, its job, that job's end and the reading of a timeout. The reservation still lasts for the longest.

**Tests.** `TestEachPieceIsJudgedAndSubmittedWithItsOwnLimit`, and `TestBridgeGivesEachPieceItsOwnLimit` on real Slurm.
