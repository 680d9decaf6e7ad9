# A workflow that had lost a circle stayed behind for ten minutes

**Found by** a tester, which is a model, on real processes.

**How it showed.** Two waiting workflows ranked in opposite orders on two clusters for a second. The younger then ranked first on both, or was given a higher priority. A lower job still took its nodes, and it waited a day.
The last release does the same.

**Cause.** The younger is planned after the older, and so after all that ranks between them. Only a promise, an end or ten minutes undid that.

**Fix.** Surveys give each part's place in its queue. The parent remembers the pushes that made a circle, and ends it once the two workflows of any of them have changed places on that cluster.
No workflow stands behind one of another priority.

**Test.** `TestAWorkflowHasItsPlaceBackOnceItsCircleIsGone`.

**Cost.** Two optional fields in a survey. A circle whose ranks keep changing is found and broken each time.

**What stays.** While a circle lasts, [a job that ranks between the two passes the younger](bug-1012-job-passes-the-loser-of-a-circle.md).
A push that came of another circle's order, and not of ranks, is not watched.

**Since then.** Circles are no longer remembered: see [one order of workflows](../one-order-of-workflows.md).
