# F88: partner end in a long grace left a guest unbilled

**Found by** a tester, which is a model. A dependent also started beside it.

**Cause.** The session ended after 10 s, whatever still ran. A host entered a guest in its history only on its home's word.

**Fix.** The session lasts while either site may still run something of the other's, up to `max_grace`, and a new leader takes that up. A guest that its host cancels while the home is away is billed once it has stopped.

The first version did not wait for a partner that was away at that moment, as in an election. The second wrote one off after 25 s, and dependents then started beside the guest. Now they wait until its limit and grace are surely over.

**A host that never hears.** It cannot tell the end from an outage, after which the home may have the guest run again. So it need not tell: after 30 minutes it *writes the guest off*, into the history as it stands.
The row and the attempts' reports stay for the home. A workflow that comes back is a new guest, with the old one's place. Correcting the old record instead would have changed a final verdict.
The cost is a new id after such an outage. The tests are in `hosting/writeoff_test.go`.

**Tests.** `TestADependentOutwaitsAGuestOfWhichAnEndedPartnershipHadNoWord`. In `hosting/record_test.go`, `TestAGuestIsChargedIfItsHostCancelsItAfterItsHomeHasGone`, `TestAPartnershipThatEndsInAShortCutStillEndsItsGuests`, and `TestEndingAPartnershipWaitsOutAGuestsGrace` in `e2e`.
