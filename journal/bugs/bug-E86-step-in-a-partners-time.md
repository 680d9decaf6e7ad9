# E86: a step in a partner's time gives up promised starts

**Found by** a review of the journal and the manual, by a model. It is open.

**Cause.** A host follows only a small drift of a start. To it, a home whose time has stepped looks like one that walks a hold past higher jobs. No fix has been built. It would have the site whose time has stepped name the same instant afresh.

**Test.** `TestAPromiseOutlastsAStepInItsHomesTime` is expected to fail.
