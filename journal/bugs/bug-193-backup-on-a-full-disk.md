# `tutti backup` failed when the site's disk was full

**Found by** a model helper reading the code, and reproduced on real processes with a full `tmpfs`.

**How it showed.** The site still answered queries, since its logs had room set aside. `backup` gave up after 30 s, and blamed a replica for not leading.

**Cause.** It fetched the revocations with the request that `revoke` uses, which always rewrites `revoked.json` before it answers.

**Fix.** A backup only asks, and the replica writes nothing.

**Left.** Once the replicas' own writes fail there is no leader, and so no backup until some space is freed.
That breaks no promise, since the command then fails and writes no file, as the manual says.

**Test.** `TestABackupNeedsNoReplicaToWriteAFile`.

**Cost.** None.
