# A workflow with a begin time lost a gap that it just fitted

**Found by** a tester, which is a model, with the explorer: seeds 4484161 and 4410001. The last release does the same.

**How it showed.** A lower workflow was promised the instant behind its reserved start. It then missed that start on empty clusters, and waited eight hours.

**Cause.** Past the front of the queue, no pass looked at it until its nodes were due to be armed. By the time of the quote it no longer fitted, by under a millisecond.

**Fix.** A part is looked at from 10 s before that.

**Test.** `TestAWorkflowIsPromisedBeforeItsBeginTimeBehindTheFront`.

**Cost.** Passes may go deeper for those 10 s.
