# A script that failed at once runs again if an idle node's agent restarts at its launch

**Found by** a tester, which is a model, in reading new fixes. The last release does the same.

**Cause.** A node whose agent came back without the order was taken to have failed, though it may only have missed the order. A script that exited with 0 after its first second ran again for that too, which the last release did not do.

**Fix.** The agent's clock counts from its machine's boot, so it shows whether the machine stayed up. If it did, the start was merely late, and is judged like any late one.
After a reboot, a script may have failed for want of the machine, and still runs again.

**Tests.** `TestNoFaultThatAScriptCannotHaveFeltChangesItsOutcome`, and for the other side `TestAScriptThatFailsAtOnceWithoutAMachineThatRebootedIsLost`.

**Cost.** If the script was still running, the reason for its requeue speaks of a late order, and not of the restart.
