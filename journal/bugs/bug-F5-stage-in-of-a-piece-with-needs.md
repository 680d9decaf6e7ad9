# F5: A piece with `needs` never ran its `prepare`

**Found by** a model that tested the real programs.

**How it showed.** The workflow always failed at the command's limit.

**Cause.** The command's task was a copy of the script's, and so waited for a cue that comes only after the start.

**Fix.** `agent.StageLaunch` clears the wait, the readiness and the mark of a service.

**Test.** `TestAPieceThatWaitsStagesInWithItsScriptsVariables`.
