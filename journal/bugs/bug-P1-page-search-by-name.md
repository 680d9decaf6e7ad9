# P1: the page's search by name gave wrong answers

**Found by.** A model tester, at 1eb30806.

**How it showed.** Enter opened a queued job that only contained the name. A failed array showed its last task, as `completed`. A line that named the last job to finish came back after a later one had. A name was denied if Mine hid its job, or the search also had `user:`.

**Cause.** The history was asked only if nothing listed matched, with the whole text as the name, and its answer was kept until the text changed.

**Fix.** An exact name goes first, whether it is listed or finished. A task stands for its array. The answer is dated, dropped when a namesake is listed, and says whose jobs were searched.

**Test.** `TestPageFindsAFinishedJobByItsExactName`.
