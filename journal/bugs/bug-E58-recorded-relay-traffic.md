# Bug E58: a replica's credential opened a relay's recorded traffic

**Found by** a reviewer, which is a model, among the project's admitted limits.

**How it showed.** By reading. Credentials are issued on one machine and copied to another, so a thief needs no replica's disk for one.

**Cause.** Agents' keys were derived from the credential's key alone.

**Fix.** They also rest on a random salt, which the replica makes on its own machine. If that is lost, agents fetch new keys, as they do for a new credential.

A salt that is never saved would also defeat a thief of the whole folder. That thief has the store, with its scripts, and a replica that had just restarted could be elected while it could hear no agent. So it is saved.

**Test.** `TestACredentialWithoutItsSaltOpensNoRecordedTraffic`.
