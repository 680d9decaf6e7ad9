# F88: partner end in a long grace left a guest unbilled

**Found by** a tester, which is a model. A dependent also started beside it.

**Cause.** The session ended after 10 s, whatever still ran. A host entered a guest in its history only on its home's word.

**Fix.** The session lasts while either site may still run something of the other's, up to `max_grace`, and a new leader takes that up. A guest that its host cancels while the home is away is billed once it has stopped.

If the partner is out of reach at the end, the command is still the admin's word that nothing is to be waited for.

**Tests.** In `hosting/record_test.go`, `TestAGuestIsChargedIfItsHostCancelsItAfterItsHomeHasGone`, and `TestEndingAPartnershipWaitsOutAGuestsGrace` in `e2e`.
