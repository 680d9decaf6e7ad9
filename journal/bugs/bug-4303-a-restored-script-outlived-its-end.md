# After a restore, a script with `on_node_loss` ran again unasked

**Found by** a tester, which is a model, on real processes. A job's script began again 0.3 s before anyone had released it.

**Cause.** A restore keeps an ordinary job's run, since its script may still be alive, and holds only its next attempt. If the script had ended since the backup, that looked like a lost node.
A job that outlives those then started its script again within the same attempt, even if it had completed or been cancelled.

**Fix.** A restored run starts no script again until it has heard that one running. Taking `on_node_loss` from it for good would be simpler, but would harm the runs that go on after one cluster is restored.

**Test.** `TestARestoredScriptThatOutlivesItsNodesIsNotStartedAgainUnasked`.
