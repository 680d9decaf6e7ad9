# T19-1: a hold kept its cap from a higher admin priority

**Found by.** A model tester, in the third pass.

**How it showed.** A workflow that was promised for tomorrow kept its account's job of priority 100 off an empty cluster.

**Cause.** Plans make holds yield, and no plan sees a capped job.

**Fix.** The quota gives up the lowest holds that keep its first job capped.

**Not chosen.** Counting a hold only for its span would let short jobs of equal priority run too. But holds move earlier, and each move would need the cap's leave. The manual says that promised jobs count.

**Still open.** A higher workflow that spans clusters takes no hold this way. It has no openings while it is capped, so nothing shows that it would start sooner.

**Test.** `TestAHoldYieldsItsCapToAHigherPriority`. `TestKnownAHoldKeepsItsCapFromAHigherWorkflow` is expected to fail.
