# Clients and new replicas did not hear of revocations

**Found by** a model helper, and listed as a limit in the manual. The tests reproduced both halves on real processes.

**How it showed.** A client that was led to a thief's machine sent its jobs to a revoked replica. A replica with a wholly new folder served metrics and profiles to a revoked admin until it reached a peer.

**Cause.** Revocations spread only between processes, and a replica took an empty list for a true one.

**Fix.** Every answer has a digest of the revoked replicas. When that changes, a client fetches the signed list, keeps it beside its credential, and checks each handshake and open connection
against it. A new user's credential carries the list too, and `backup` reads the folder's. A replica with no list and no data refuses metrics and profiles until a peer has filled it.

**What is left cannot be fixed.** A client with an old credential, which has reached no honest replica since the revocation, sees exactly what it would if there had been none. Only
certificates that expire could bound that, and they would make every process depend on wall clocks and on an authority that is online. `curl` reads no list. This touches none of the five promises, and [the manual](../../docs/security.md) states it. It has no test that is expected to fail.

**Tests.** `TestAClientSendsNothingToARevokedReplica` and `TestAWhollyNewReplicaServesNothingToTheRevoked`.

**Cost.** One header, one request for each revocation, and a signature check for each revoked replica when a client opens. A restore revokes them all.
