# Charges for time that the job did not use

**Found by** the outside check, and by the developers, who are models. Seven nodes were charged 65 s for 49 on a loaded machine, and idle nodes were charged for as long as a scheduler was slow to stop them.

**Cause.** Each node was charged until its last process had gone.

**Fix.** A grace is charged for at most 5 s. A node that stands by is charged for the script's time and its own grace, whichever report comes first.

**Tests.** `TestAJobWhoseTasksTakeTheirGraceIsRunning` and `TestNodesThatStoodByThroughAnOutageAreNotCharged`.

**What is left.** A hetjob's other pieces are charged until they are told to stop, since their clusters do not know when the script ended, and a scheduler's outage delays that.
Their nodes are in truth kept from others until then. A dead machine is still charged to its last word, which is the settled reading: nobody knows more. Frozen time is free by design. `TestAHetjobIsNotChargedForAPieceThatStoodByThroughAnOutage` is expected to fail.
