# T9-1: a script that started again lost its frozen time

**Found by** a model tester.

**How it showed.** After an outage, a `replace` job timed out with 218 s of work in a limit of 300 s.

**Cause.** A recruit was given the limit less all the time since the start.

**Fix.** It also gets the frozen time that its run has been allowed. If that is not all of it, its timeout counts as a lost node.

**Test.** `TestAScriptThatStartsAgainKeepsTheTimeThatItWasFrozen`.
