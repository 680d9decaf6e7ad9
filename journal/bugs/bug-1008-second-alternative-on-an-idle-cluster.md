# A few tasks of a large array got their second alternative on an idle cluster

**Found by** a tester, which is a model, on real processes.

**How it showed.** Of 900 tasks of one node or else two, tasks 351 and 607 ran on two. On a crowded machine hundreds once did. The last release has the first of these too.

**Cause.** A pass that runs out of work puts the remaining asks off. Dry asks ranked latest first, so for the task at the edge the second way had room and the first seemed not to.
And while a task's own part was put off, its alternative could nudge. We take that for the cause of the hundreds, but saw them only once.

**Fix.** Dry asks rank in the order of asking. An alternative leaves the nudge to a preferred way that has room and was just put off.

**Tests.** `TestAPassThatCannotAnswerEveryDryAskAnswersTheFirst` and `TestAnAlternativeLeavesTheNudgeToAPreferredWayThatWasJustPutOff`.

**Cost.** Such a job may start a second later.

**What failed.** We first made only the second change, and tasks 351 and 607 stayed wrong.
