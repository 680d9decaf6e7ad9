# A replica that was away when it was revoked never stopped

**Found by** a model tester, who paused a real replica during `tutti revoke`.

**How it showed.** The command said that every replica had confirmed. The replica woke, was hung up on for ever, and served metrics to a user who had been revoked with it.

**Cause.** Peers refused a revoked credential without saying why, and the command excused a revoked replica's silence whatever else it had revoked.

**Fix.** Whichever end dialled, a peer sends a revoked replica its own revocation before it hangs up, and the replica stops. The command says "every other replica"
if that is all that it knows, and fails if a replica that hangs has also missed another holder's revocation.

**Test.** `TestAReplicaThatWasAwayWhenItWasRevokedStops`.

**Cost.** None.
