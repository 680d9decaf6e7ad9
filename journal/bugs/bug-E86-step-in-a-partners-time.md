# E86: a step in a partner's time gives up promised starts

**Found by** a review of the journal and the manual, by a model. It is open.

**Cause.** A host follows only a small drift of a start. To it, a home whose time has stepped looks like one that walks a hold past higher jobs.

**Narrowed.** A bridge now follows a step of up to 10 s, for which its reservation has room. `TestAStepThatItsReservationHasRoomForKeepsAPromise` shows that.

**Still open.** A longer step, or one of over 2 s at a cluster of Tutti's own. No fix has been built. It would have the site whose time has stepped name the same instant afresh to its own clusters, whose plans may have no room then.

**Test.** `TestAPromiseOutlastsAStepInItsHomesTime` is expected to fail.
