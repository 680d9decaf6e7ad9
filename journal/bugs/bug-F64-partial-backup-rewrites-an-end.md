# Bug F64: an earlier backup of a cluster rewrote a finished workflow

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** The cluster still had the run, reported it as lost, and the parent changed its end and charge.

**Cause.** `closeAttempt` took any report for a correction.

**Fix.** A parent that was restored alone ignores word that a piece ran past its backup, if that has the piece's end and awaits no late word.

**Test.** `TestAClusterFromAnEarlierBackupDoesNotRewriteAFinishedWorkflow`.
