# F17: hold after requeue

**Found by** a model tester.

**How it showed.** A `requeue --hold` after a plain requeue of the same run held nothing.

**Cause.** An attempt that was recalled counted as heeded.

**Fix.** Holds are heeded apart from recalls, as for F16.

**Test.** `TestARequestForAHoldCountsAfterAPlainRequeue`.
