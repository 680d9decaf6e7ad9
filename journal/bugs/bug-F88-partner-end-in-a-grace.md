# F88: partner end in a long grace left a guest unbilled

**Found by** a tester, which is a model. A dependent also started beside it.

**Cause.** The session ended after 10 s, whatever still ran. A host entered a guest in its history only on its home's word.

**Fix.** The session lasts while either site may still run something of the other's, up to `max_grace`, and a new leader takes that up. A guest that its host cancels while the home is away is billed once it has stopped.

The first version did not wait for a partner that was away at that moment, as in an election. The second wrote one off after 25 s, and dependents then started beside the guest. Now they wait until its limit and grace are surely over.

**Still open.** A host that never hears of the end cannot tell it from an outage, after which the home may have the guest run again. So the guest enters its history only when its admin cancels it. `TestAGuestIsBilledThoughItsHomeNeverReturns` is expected to fail.

**Tests.** `TestADependentOutwaitsAGuestOfWhichAnEndedPartnershipHadNoWord`. In `hosting/record_test.go`, `TestAGuestIsChargedIfItsHostCancelsItAfterItsHomeHasGone`, `TestAPartnershipThatEndsInAShortCutStillEndsItsGuests`, and `TestEndingAPartnershipWaitsOutAGuestsGrace` in `e2e`.
