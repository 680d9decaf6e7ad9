# Bug 5305: a prolog was told a node's GPUs as they were before an edit

**Found by** a tester, which is a model.

**How it showed.** The prolog was told 2, and the script 4.

**Cause.** The agent counted them from the site file with which it had started.

**Fix.** The order has the count, as a script's does. A count of none looks like an old order, so the agent's own still stands then.

**Test.** `TestAPrologIsToldTheSchedulersCountOfGPUs`.
