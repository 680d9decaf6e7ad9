# Bug E56: a client that has not heard of a revocation trusts the revoked replica

**Found by** a reviewer, which is a model, among the project's admitted limits.

**How it showed.** By reading. It takes a stolen credential, and a client that is led to the thief.

**Cause.** A client hears of revocations only from the site.

**Fix.** None, and none was built. A client could hear a majority of the group before each secret that it sends. That would not help a group of one, or `curl`. Certificates that expire would need the authority's key on a running process.

**What looks the same.** A client that reaches only one replica gets the same bytes from a thief as from that replica before it was revoked. In a group of one it must trust the second, so it trusts the first. For larger groups, hearing a majority first is left to try.

**Test.** `TestKnownAClientThatHasNotHeardTrustsARevokedReplica` is expected to fail.
