# T8-4: a tunnel stayed dead once its agent had a new credential, or new replicas

**Found by.** A model tester, at 99501ffc.

**How it showed.** After such a restart, every connection through a running job's tunnel hung.

**Cause.** The fix for E21 gave a porter its credential and addresses once, and a new agent keeps a living porter.

**Fix.** A porter reads the credential for each call, with the addresses that the latest agent has saved.

**Test.** `TestATunnelsConnectionsOutliveBothAgents` and `TestAPorterCallsTheReplicasOfTheLatestAgent`.
