# T44-2: a restored parent's dependents start beside a stage-in at a partner

**Found by.** A model tester, in the fix for T40-1, of which it is the rest.

**How it showed.** A workflow was submitted after the backup, and was staging in at a partner. The restored parent failed it at once. Its dependent completed before the partnership had been resumed, and the stage-in's trap then removed its result.

**Cause,** by reading. The search ends once the site's own clusters are heard, unless a task says that it has a piece abroad, and a hold that was only promised has no task. The parent could tell from the count of pieces that one is missing.

No fix was attempted, for want of time to test one. It has no test.

**Closed** with [epochs](../epochs.md).
