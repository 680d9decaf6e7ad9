# Bug 5306: a restored parent granted a limit that was never kept

**Found by** `tutti explore --seed 4670600051071371423`.

**How it showed.** A workflow was granted 39.6 s, and timed out after 22.9.

**Cause.** The backup had it as waiting, and its clusters had yet to say that it was running. So only its row was changed.

**Fix.** The change is refused as `unavailable` until they have.

**Test.** `TestARestoredParentGrantsNoLimitToAWorkflowThatItMayYetFindRunning`.

Seed 4780571004454291794 is no fault of the product's. A restore lost a cancel and held the job, as the manual says, and the admin then released it. The audit does not allow for that.
