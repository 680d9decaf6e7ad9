# A job failed for good for want of a node on which it never started

**Found by** a tester, which is a model, after the simulator had given a lead. An agent was cut off for 7 s as a job was sent out. The script could not reach that node, and exited with 124.

**Cause.** Once the script's exit had decided the run, word that a share had never started changed nothing.

**Fix.** A share that never started is a loss from the first ([the redesign](bug-063-order-of-reconnection.md)). There are two exceptions. One that our own kill stopped while it could still have started is no loss. And an ordinary job's script that exits with 0 before the start is refused has completed, as one that fails [within a second](bug-221-quick-failure-reruns.md) has failed.

**Tests.** `TestAFailureWithoutSomeNodesIsNotTheJobsOwn`, `TestAQuickScriptNeedsNoneOfTheNodesThatItsEndKeptFromStarting` and `TestAJobThatFailedOnPartOfItsNodesRunsAgain`. The audit now has a rule for it.

**Cost.** A workflow whose quick script completed runs again if one of its nodes never started, as promise 1 says it must.

**Later.** Such a job is now held until it is heard of or settled: see [the two contracts](../two-contracts.md).
