# T36-4: a bridge that returned missed receipts that a plug-in had moved (narrowed)

**Found by.** A model tester, on a real Slurm, from the lead in [T33-1](bug-T33-1-reaper-misses-a-moved-pulse.md).

**How it showed.** Thirty pieces completed while the bridge was down, and Slurm forgot their jobs. Two were then held as having left no word.

**Cause.** A job outside the root folder is the bridge's only once its script has been read, and a scan reads for half a second. The bridge took a scan that had not reached a receipt for one that had none.

**Fix.** A receipt's comment does for it what the root folder does. Both only guard against accidents, since anyone can set either: it is the owner that the bridge checks.

**Not chosen.** Concluding nothing from a scan that left scripts unread. Any user could then put off every verdict, with a steady supply of namesakes.

**Still open.** A new leader does not know its moved rank jobs at first, and submits some again. They are cancelled within seconds.

**Tests.** `TestAMovedReceiptIsKnownAtOnceByItsComment` fails without the fix, and the tester's script now passes. `TestKnownAMovedRankJobIsDisownedUntilItsScriptIsRead` is expected to fail.

**Closed** in [agreeing with real Slurm](../agreeing-with-slurm.md#one-rule-for-refusals).
