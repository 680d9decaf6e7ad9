# Q26, A9: an agent's restart repeated a finished `prepare` command

**Found by** a tester, which is a model.

**How it showed.** The command had finished on one node and still ran on the other. The first one's agent restarted, and it ran there again in the same try.

**Cause.** Only the agent's memory said that it had finished.

**Fix.** A node's folder names the stage-in that last succeeded, by berth, attempt, nodes and boot. The same one then succeeds at once. A prolog or an epilog removes that record, since it may undo the work.

**Test.** `TestAFinishedStageInIsNotRepeatedForTheSameStart`.

**What it costs, and what stays.** A node with a prolog runs that again after the restart, and so the command too. A command that was still running is stopped and begun again.
