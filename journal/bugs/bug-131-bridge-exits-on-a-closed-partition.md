# A bridge's replica did not start while its partition was closed

**Found by** a tester, which was a model, by reading. Admins close a partition before maintenance, and its jobs run on. A replica that restarted then exited. With two of three
gone, the running pieces could get no lease, and their ends were not heard.

**Cause.** The check at a replica's start refused everything that keeps the bridge from holding nodes, whether it was a setting or a passing state.

**Fix.** A partition that is not `UP` is now like a controller that is down: the replica starts, warns, and holds nothing new.

**Test.** `TestBridgeStartsAgainWhileItsPartitionIsClosed`, on real Slurm.
