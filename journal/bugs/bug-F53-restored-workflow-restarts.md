# Bug F53: a restored workflow started its scripts again unasked

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** A `replace` workflow had completed after the backup. After a whole restore each cluster took the missing script for a lost node, and started it again.

**Cause.** `restoreChild` kept an underway workflow's rows as they were, so its runs lacked the mark that ordinary jobs' runs get.

**Fix.** Every run that a restore keeps goes through `fleet.Restore`.

**Test.** `TestARestoredWorkflowThatOutlivesItsNodesIsNotStartedAgainUnasked`.
