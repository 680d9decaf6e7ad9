# A new leader forgot the waiting workflows

**Found by** a tester (a model), on real processes.

**How it showed.** A cluster changed leader while the parent was away for 6 s, or booted 5 s before it. A lower job took a waiting workflow's nodes.

**Cause.** Waiting parts were not saved. A new leader waited 1.5 s to be told of them, where the old one would have kept them for 25 s.

**Fix.** A child saves the first 512 waiting parts that its surveys find, with their joint starts. A new leader queues them, and drops them as the old one would have.
If there were more, it [holds back the jobs that could delay them](bug-671-new-leader-waits-for-the-parent.md) until it has a session with the parent, or until the old leader would have dropped them all.

**Tests.** `TestAShortFaultGivesNoLowerJobAWorkflowsNodes`, "a new leader while the parent is away", and `TestANewLeaderWaitsToHearOfWorkflowsFarDownItsQueue`.

**Cost.** A new table, and a write for each change to the joint start of such a part.

**What is left.** A part that came after the last survey is not saved, and the parent has only 1.5 s to name all the others. `TestKnownANewLeaderForgetsAWorkflowThatHadJustCome` shows the first, and is expected to fail.

**What was dropped.** Saving all parts would write a row for each of a million whenever their starts shift.

**Since then.** A part is now saved from its first ask, up to 512 between two surveys. Any more move the saved earliest start of the rest.

**What stays.** Only 512 new parts are saved between two surveys. A new leader takes the rest to rank behind those, which need not be so. `TestKnownANewLeaderMissesTheLastOfHundredsOfNewWorkflows` needs 800 in 0.1 s, and is expected to fail.
It passes if unsaved parts are taken to rank first. We did not keep that: a cluster with many parts would start almost nothing until the parent was back. Saving the best rank of the unsaved parts would be the next thing to try.

**Fixed.** While there are such parts, the cluster saves the highest priority among them, and a new leader takes them to rank first within it. The test is now `TestANewLeaderKeepsRoomForTheLastOfHundredsOfNewWorkflows`.
