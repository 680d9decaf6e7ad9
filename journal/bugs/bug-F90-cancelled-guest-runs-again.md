# F90: a guest that was shown as cancelled ran again

**Found by** a tester, which is a model. It took a dead machine, a hold and a release.

**Cause.** The hold's withdrawal archived it, while its lost attempt kept its row alive.

**Fix.** That of F85: a guest that has run is finished only by a final withdrawal.

**Tests.** In `hosting/record_test.go`, `TestAHeldGuestKeepsItsIDAndWaitsForRoomInTheQuota`.
