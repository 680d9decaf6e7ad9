# F21: down and up

**Found by** a model tester.

**How it showed.** `down` and `up` used up the limit of a `replace` job.

**Cause.** The stop was outlived like a lost node.

**Fix.** A script that was stopped on purpose before the present leader began is a loss of the whole run, which is requeued. An unplanned outage of the whole site is not covered.

**Test.** `TestAJobThatReplacesNodesIsRequeuedByAStopOfItsSite`.
