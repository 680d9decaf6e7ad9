# T9-4: an agent's restart repeated a stage-in in mid-job

**Found by** a model tester.

**How it showed.** During `restart-piece`, on a cluster with no epilog, one node ran its prolog and `prepare` again. That reset its scratch.

**Cause.** Only the note of an owed epilog told a new agent that a node was still prepared.

**Fix.** A node whose piece may start again has that note with no epilog too. Having the scheduler say so was the other way, but only the machine knows whether it has rebooted.

**Test.** `TestAnAgentsRestartRepeatsNoStageInOfAPieceThatIsStartingAgain`.
