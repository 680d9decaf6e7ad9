# E116: a joint start beyond a part's 32 gaps was wrong

**Found** by a model that read the manual, and shown in the simulator. A lower workflow was promised around the wrong start, and took the true one.

**Cause.** A list that is cut short ends with an opening for ever, and the parent took the first moment of that.

**Fix.** A list grows until it reaches past the part's joint start, up to 2,048 gaps. That costs a round of surveys each time, and only for such parts.

**Still open.** Distant parts, beyond a site's first 4,096, have only estimates. To settle those takes hundreds of rounds after every change. We did not try keeping all lower promises off their nodes meanwhile.

**Test:** `TestNoWorkflowPassesOneWhoseJointStartIsBeyondManyGaps`. `TestKnownAWorkflowIsPromisedAroundADistantOnesEstimate` is expected to fail.
