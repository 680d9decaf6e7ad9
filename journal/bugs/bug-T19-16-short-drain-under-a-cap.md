# T19-16: a short drain costs a capped job its nodes

**Found by.** A model tester, in the third pass. It came with our fixes of F178 and E46.

**How it showed.** While a node was out, a short job of the account was let in. That capped the wide one, whose nodes then went to another user's job for 20 hours.

**Cause.** A capped job reserves nothing.

**Fix.** An ordinary job whose nodes are absent stays in the plan if its owner's runs leave it room by the end of the absence. Once the nodes are back it lets no more jobs in, and a pass reserves it without starting it until it has its cap.

**Cost.** Its nodes may idle for what is left of the 12 minutes.

**Not chosen.** Letting nobody in for that long would undo E46's fix.

**A wrong guess** was that only a job which had passed the cap before the drain could be hurt. Random loads showed the same of one that came during it.

**Still open.** A workflow or singleton, since its other clusters would have to keep their nodes too. A new leader that comes after the nodes are back knows of no such loan.

**Tests.** `TestAShortDrainCostsACappedJobNoNodes` and `TestAJobThatArrivesCappedDuringADrainLosesNoNodes`. `TestKnownAShortDrainCostsACappedWorkflowItsNodes` is expected to fail.
