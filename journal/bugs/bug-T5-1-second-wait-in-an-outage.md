# T5-1: a restarted script waited out an outage, and its workflow timed out

**Found by** a model tester, in the fix of E109.

**How it showed.** A replaced piece with `needs` got no cue while the parent was away. The workflow was `timeout` for good.

**Cause.** The rule that a late cue turns a timeout into a loss knew only the first wait.

**Fix.** A run also reports when its latest wait began and ended, and the same rule weighs that.

**Cost.** A script with `needs` that starts again cannot begin while the parent is away, since only that knows whether the others are ready.

**Test.** `TestATimeoutAfterALateCueToARestartedScriptIsALoss`.
