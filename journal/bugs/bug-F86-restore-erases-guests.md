# F86: a host's restore erased its running guests

**Found by** a tester, which is a model. They had no history and no bill.

**Cause.** Only the cluster knew that a guest had started, and a restore drops the cluster's runs of guests.

**Fix.** A guest's row has the last report of its running attempt. If an inventory lacks that attempt, it is charged up to the backup, or to when the cluster was last heard.

**Cost.** One more write as a guest starts. Keeping the cluster's rows was not built: the home would hear of a plain loss, and run again by itself what may have completed.

**Tests.** In `hosting/record_test.go`, `TestAGuestThatItsClusterHasForgottenIsStillCharged` and `TestARestoreEndsAGuestsRunAtTheBackup`.
