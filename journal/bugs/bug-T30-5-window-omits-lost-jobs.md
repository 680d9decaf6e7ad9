# T30-5: `maintenance add` left out running jobs that a restore had lost

**Found by.** A model tester, on the unchanged programs.

**How it showed.** After `restore --group`, a window over a job that the backup lacked was booked with no job listed.

**Cause.** The list came from the ledger's runs, and such a job has none.

**Fix.** The shares that [count against caps](bug-5016-lost-runs-pass-a-cap.md) are listed too, if the limit that their agents report reaches the window. An agent reports no grace, so that is left out.

**Test.** `TestAWindowListsARunThatARestoreHasLost`.
