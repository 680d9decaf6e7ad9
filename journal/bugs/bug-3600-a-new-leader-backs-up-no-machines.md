# A backup from a new leader named the wrong machines

**Found** by CI, once, in `TestABackupOfABusySiteIsRestored`.

**How it showed.** After a restore, a released workflow waited for the fence, though every machine had been heard.

**Cause.** The digest of where the agents run was made at the backup, from the leader's memory. The test stops a leader just before its backup. If the next was asked before it had heard every agent,
it digested zeros, which no later set of machines could match. A backup under a standing fence had a like fault: it zeroed the digest that the live fence was waiting for.

**Fix.** A leader saves the digest whenever it has heard every agent and the result is new, and never otherwise. A backup copies what is saved. So a node that is down at the backup no longer costs the wait either.

**Test:** `TestABackupHasTheMachinesEvenFromALeaderThatHasHeardNoneOrIsBehindAFence`, in virtual time.
