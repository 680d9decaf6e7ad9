# Bug E41: a cluster that boots alone with no time server starts nothing

**Found by** a reviewer, which is a model, among the project's admitted limits.

**How it showed.** It refuses every call, and says that it waits for its clocks.

**Cause.** It has only its own wall clocks.

**Fix.** None. It loses nothing and answers nothing wrongly. It cannot tell itself from a cluster whose clocks are all fast, which would start jobs before their begin times and inside maintenance windows. `tutti confirm-clock` ends the wait.

**Test.** `TestAClusterThatBootsAloneWithNoTimeServerRefusesCalls`.
