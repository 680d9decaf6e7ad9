# T19-2: a workflow that was capped on one cluster closed the cap on its others

**Found by.** A model tester, in the third pass.

**How it showed.** The account could run nothing on an empty cluster for 20 hours.

**Cause.** It kept its seat there, with no joint start.

**Fix.** See [E46](bug-E46-job-for-absent-nodes-uses-the-cap.md).

**Test.** `TestAWorkflowThatIsCappedElsewhereKeepsItsCapOnlyFromThoseThatWouldDelayIt`.
