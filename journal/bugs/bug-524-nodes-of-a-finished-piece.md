# A finished piece's nodes stayed reserved

**Found by** a tester, which is a model, in reading the code, and shown by a developer on real Slurm. Of two pieces on one cluster, one ended at once. Its nodes stood idle until the other ended too.

**Cause.** A workflow has one reservation on each cluster, which went only with its last piece.

**Fix.** Once a piece has ended and Slurm says that its job is over, the bridge takes its nodes out of the reservation. It compares on each scan, so it does so again if a crash of Slurm undoes that.

**Test.** `TestBridgeFreesAPiecesNodesBeforeItsSiblingEnds`, on real Slurm.
