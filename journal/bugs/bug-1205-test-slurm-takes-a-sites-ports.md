# A test's Slurm took the ports of a site that was down

**Found by** a full run of CI. After its 13 minutes of outage, four replicas in `TestFenceCostsNoJobInAnOutage` could not bind their ports.

**Cause.** The Slurm clusters of the tests and the demo took any free ports from 16000 to 19000, which lie within those that sites take. They know nothing of a site's claims, and CI runs them beside that test.
We first suspected another site, but the claim was intact, and the ports were four in a row from the middle of a block, as a cluster's four nodes are. We did not see the holder.

**Fix.** They take ports from 61000.

**Test.** None beyond CI itself: it took a site and a cluster that drew the same ports.
