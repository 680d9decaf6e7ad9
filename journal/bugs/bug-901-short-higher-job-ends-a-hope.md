# A short higher job ended a workflow's claim to an earlier start

**Found by** a tester, which is a model, on real processes, in reading [a fix](bug-862-hope-outlives-its-start.md). The last release keeps no such room at all.

**How it showed.** A workflow was promised during a drain, and kept room for an earlier start. A higher job with a limit of 10 minutes ran for 3 s. A lower job then took the room, and the workflow waited two days.

**Cause.** The claim ended for good if there was no room within a horizon of the earlier start.

**Fix.** It also stands while there is room for a move before the absence runs out.

**Test.** `TestAPromisedWorkflowKeepsItsEarlierStartBehindAShortHigherJob`.

**Cost.** The workflow's other clusters may keep idle nodes meanwhile, for at most the absence's 12 minutes.

**The rest.** A higher job whose limit outlasted the absence still ended the claim, even if it then ended early. The earlier start now [follows surveys](bug-126-promised-late-for-a-short-drain.md), later and earlier again.
A cluster gives those 2 s before it ends the claim, and a survey that finds another start renews it. `TestAPromisedWorkflowKeepsItsEarlierStartBehindALongHigherJobThatEndsEarly` shows it.
