# F83: a host's new offer killed work that ran only at home

**Found by** a tester, which is a model. Its guest had completed, or was left over from a cut.

**Cause.** The host dismissed any guest that had a row, and the home obeyed for any workflow that might use the cluster.

**Fix.** The host dismisses only a guest that has something queued, held or running. The home applies the rule of F82.

**Tests.** In `hosting/record_test.go`, `TestAPartingSparesAWorkflowWhoseGuestHasCompleted` and `TestAStaleGuestsDismissalStopsNothingAtHome`.
