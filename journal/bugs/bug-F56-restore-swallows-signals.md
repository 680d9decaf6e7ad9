# Bug F56: signals were acknowledged and dropped after a restore

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** A job that had n signals since the backup never got its next n.

**Cause.** Signals are numbered, and a watchdog takes a number that it has seen for a repeat. The count went back with the rows.

**Fix.** A restore skips the numbers, as it does job ids: to 65,536 plus 64 for each second since the run's start. A watchdog delivers only the signals that the list has, so the gap costs nothing. The parent learns the count from the run's status.

**Not chosen.** Agents could report their counts. Signals would then have to be refused until every share is heard, and a recruit counts from an offset that the backup may lack. The cost of skipping: a signal that the backup has, and that no agent had taken by the time the disks were lost, is not sent again.

**Test.** `TestSignalsReachAJobThatRunsOnThroughRestoresOfItsCluster`, which restores one backup twice.
