# A job whose script's node failed during an outage stayed `running`

**Found by** a tester, which is a model, in reading new fixes. The script's watchdog was killed while the scheduler was away for 4 s. The job kept its nodes, past its limit, and was never requeued.

**Cause.** [A fix](bug-219-death-after-exit-in-outage.md) has the script's agent try the other nodes when no scheduler answers, and losses then do not count. It did so for any end of the script, and so dropped the loss of the script itself.

**Fix.** That word counts only if the script came to its own end.

**Test.** `TestAScriptWhoseOwnNodeIsShutDownInAnOutageIsLost`.
