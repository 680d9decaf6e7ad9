# T28-7: a workflow runs again after all of a cluster's agents were cut off

**Found by** a model tester.

**How it showed.** It had completed and left a receipt. Another machine was heard before its script's, and it started again at once.

**Cause.** `awaitsLooks` lifts a piece's fence when nobody can look, since another cluster might repeat it. One with no alternative gains nothing by that.

**Fix.** The exception is now only for a job with a choice, which its task already shows. Any other keeps its fence until a machine has looked, as an ordinary job does. It costs the few seconds of those looks.

**What stays.** A job with alternatives or a range of sizes still runs again with no look. Otherwise it would wait without end for a cluster that is dead. A range alone gains nothing by that, but the cluster cannot tell it from an alternative.

**Test.** `TestOnlyAPieceWithAChoiceLosesItsFenceWhileNobodyCanLookForItsReceipt`. `TestKnownAPieceWithAChoiceThatCompletesWhileAllAreCutOffRunsAgainWithNoLook` is expected to fail.

**Later.** The rest is fixed, and these tests have been replaced: see [one way to a loss](../one-way-to-a-loss.md).
