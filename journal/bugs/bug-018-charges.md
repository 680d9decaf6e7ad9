# Charges for time that the job did not use

**Found by** the outside check, and by the developers, who are models. Seven nodes were charged 65 s for 49 on a loaded machine, and idle nodes were charged for as long as a scheduler was slow to stop them.

**Cause.** Each node was charged until its last process had gone.

**Fix.** A grace is charged for at most 5 s. A node that stands by is charged for the script's time and its own grace, whichever report comes first.

**Tests.** `TestAJobWhoseTasksTakeTheirGraceIsRunning` and `TestNodesThatStoodByThroughAnOutageAreNotCharged`.

A hetjob's other pieces were charged until they were told to stop. The release now says [when the script ended](bug-004-nodes-reused-beside-a-script.md), and they count for at most 5 s past that, which a step's tasks may take to die (`TestAHetjobsOtherPieceIsNotChargedForALateRelease`).

A piece whose lease or limit ran out first had been charged before that word came. If a piece outlasts a script that exited by over two graces, the hetjob's end is now a grace after
the script's, and nothing past that counts. The order to forget the attempt carries that time, so the cluster gives the rest back to its owner's fair-share exactly once
(`TestAHetjobIsNotChargedForAPieceThatStoodByThroughAnOutage`, `TestFairShareGivesBackWhatAPieceUsedAfterItsHetjobsEnd`).

A tester, which is a model, showed that this missed a hetjob that was cancelled during such an outage (893). Its pieces now count until a grace after the end of its first
(`TestAHetjobThatIsCancelledLongAfterItsScriptIsNotChargedForStandingBy`).

We had left out a script that was stopped or lost, since its tasks may run on. But a piece that is told in time was already charged no further, so the charge depended on the outage. Whenever the script's end is known, it now bounds
the others, in an attempt that is requeued too (`TestAHetjobWhoseScriptIsStoppedInAnOutageIsNotChargedForStandingBy`).

An end that is heard only after the other clusters have forgotten the attempt was [bug 1602](bug-1602-hetjobs-end-heard-after-its-pieces.md).
A dead machine is still charged to its last word, which is the settled reading: nobody knows more. Frozen time is free by design.
