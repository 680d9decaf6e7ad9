# T10-6: a waiting pager cut `tutti output` short

**Found by.** A model tester.

**How it showed.** After Ctrl-Z, or a restart of the agent, it blamed a sound node.

**Cause.** A visit that had ended was not opened again.

**Fix.** A read that fails on a kept visit is tried on a new one.

**Test.** `TestOutputOutlastsARestartOfTheAgentUnderAWaitingReader`.
