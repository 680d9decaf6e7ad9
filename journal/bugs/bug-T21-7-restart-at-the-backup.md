# T21-7: a restore killed a script that was due to restart at the backup

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** It was "gone after a restore", in about half of the runs.

**Cause.** That run was ended before any agent was heard, and its shares had the ids of the restart's.

**Fix.** It is dropped, as in [T21-1](bug-T21-1-starting-at-the-backup.md).

**Test.** `TestAScriptThatWasDueToRestartAtTheBackupGoesOn`.
