# T9-6: a replacement's stage-in was free, and could fail unseen for 20 minutes

**Found by.** A model tester.

**How it showed.** Ten seconds of staging in cost nothing. A `prepare` that exited with 1 ran 23 times in 28 s, with no word in the job's history.

**Cause.** Only a berth's stage-in was charged or judged, and a recruit has no berth.

**Fix.** It is charged from the agent's first word of it. Each failure is in the history, and counts among the losses that the run may outlive. Past those it is requeued, and its next stage-in is judged as usual. To fail it at once would have ended a running job for one bad node. Counting them was wrong too, and is undone: see T18-1.

**Test.** `TestAReplacementsStageInIsCharged` and `TestAJobWhoseReplacementsCannotStageInFailsAndSaysWhy`.
