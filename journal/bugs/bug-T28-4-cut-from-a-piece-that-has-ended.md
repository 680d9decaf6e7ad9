# T28-4: a failure is held for a cut from a piece that had ended (open)

**Found by** a model tester.

**How it showed.** One piece completed, and its idle machine was switched off. The other then failed by itself. The workflow was held, so its `afternotok` dependent waited.

**Cause.** `cutFrom` counts a partner for 2 minutes after its end, since what it last sent may still be on its way. A report does not say when the cut began.

**Not fixed,** and no mend was built. A shorter time would fail for good a script that missed those bytes, and a hold loses nothing. To date each cut would narrow it, but needs a new field between sites.

**Test.** `TestKnownAFailureIsHeldForACutFromAPieceThatHadCompleted`, an expected failure.
