# F84 and N3: a guest that had been cancelled failed the next ones for the quota

**Found by** testers, which are models. It took the cancel of a promised task, or an end during a cut.

**Cause.** The host learned of the end only after the next task had asked, and any lack of quota was final.

**Fix.** The home tells the host as the workflow finishes. The host counts apart the guests that are leaving, or that the home has yet to speak for after a cut. A part that only those keep out waits in the link's doorway, and is tried again four times a second.

Not counting a released guest at all was not built: it has its nodes for its grace, so the quota would be passed.

**Tests.** In `hosting/record_test.go`, `TestACancelledGuestFailsNoOtherForTheQuota`.
