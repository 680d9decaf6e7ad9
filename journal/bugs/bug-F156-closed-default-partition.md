# F156: a closed default partition stopped pieces in others

**Found by** a tester, which is a model. A plain job ran, and the workflow waited.

**Cause.** The state of the bridge's own partition was an obstacle to the whole cluster.

**Fix.** A closed partition hinders only its own pieces and probes. Root's held jobs go to an open one meanwhile, since a drained one would refuse the pulse.

**Tests.** `TestBridgeRunsAPieceInAnotherPartitionWhileItsOwnIsClosed`, on real Slurm.
