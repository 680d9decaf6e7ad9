# F182: a node that was lost under `continue` was still counted

**Found by.** A model tester, at 1eb30806.

**How it showed.** `squeue` listed three nodes and counted four.

**Cause.** The count was the one asked for. The CPU time divided by it too, and came out too low.

**Fix.** A job that has started counts its list. `ReqNodes` and `ReqTRES` keep what was asked for.

**Test.** `TestALostNodeIsNotCounted`.
