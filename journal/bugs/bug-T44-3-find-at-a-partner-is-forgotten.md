# T44-3: a new leader forgets what a restored parent had found at a partner

**Found by.** A model tester, in the fix for T40-2, whose entry had named it from reading.

**How it showed.** A restored parent found a workflow at a partner. The link was cut, the parent restarted, and the workflow was cancelled. Its dependent completed beside the stage-in or script there.

**Cause,** by reading. Finds are kept in memory, a cancel does not save them, and no partner is waited for, since it may never return. The survivor's row does name the partner, so the cancel could take it from there.

No fix was attempted, for want of time to test one. It has no test.

**Closed** with [epochs](../epochs.md).
