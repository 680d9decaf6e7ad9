# F85: a held guest came back with another id

**Found by** a tester, which is a model. Its checkpoint and its earlier output were not found.

**Cause.** A host could not tell the withdrawal for a hold from the one for an end, and deleted the guest.

**Fix.** A withdrawal says whether it is final, and a guest that has run lasts until one is. After a cut the host asks about each such guest that was not mentioned. One that comes back to a full quota waits.

**Cost.** A field on the link between sites. A held guest is in `usage` only once its workflow has finished, as the host's own jobs are.

**Tests.** In `hosting/record_test.go`, `TestAHeldGuestKeepsItsIDAndWaitsForRoomInTheQuota` and `TestAHeldGuestEndsThoughItsWorkflowWasCancelledInACut`.
