# A cluster that was added had no list of revocations

**Found by** a model helper reading the code.

**How it showed.** On a machine without the authority, a new cluster's replicas took revoked credentials until they had reached the parent.

**Cause.** Only a restore put `revoked.json` in the folders that it made.

**Fix.** Every replica's folder is made with one.

**Test.** `TestAClusterAddedAfterARestoreReusesNoID` looks for it.

**Cost.** None.
