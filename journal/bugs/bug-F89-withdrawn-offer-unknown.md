# F89: a withdrawn offer left workflows unknown

**Found by** a tester, which is a model. It took a restart of the host's parent.

**Cause.** A new leader made links only to the clusters that were offered, so nobody refused the workflow.

**Fix.** The partnership's row has the clusters of earlier offers, and their links open too.

**Tests.** In `hosting/record_test.go`, `TestAWithdrawnClusterStillRefusesAfterItsHostsRestart`.
