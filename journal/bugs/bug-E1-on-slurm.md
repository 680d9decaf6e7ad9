# E1 and E11 on a cluster that keeps its Slurm

Both are open there, and each is shown on real Slurm by a test that is expected to fail. Neither fix has been tried, for lack of time.

| Bug | Test | A fix, by reading |
| --- | --- | --- |
| [E1](bug-E1-completed-on-a-silent-machine.md) | `TestBridgeRunsNoWorkflowAgainThatCompletedOnANodeWhichStaysSilent` | A pilot that Slurm does not answer leaves its receipt in the working folder. The watchdog's would not do, since the inquest may change the outcome. The bridge's machine looks before it lifts a fence: for time, for the node's return, or for `tutti dead` |
| [E11](bug-E11-failure-in-a-cut.md) | `TestBridgeHoldsAPieceThatFailsAfterACutAmongItsNodes` | The guards watch routes as other nodes do, for which they need Slurm's addresses. A gap in their beats would not do, since a suspension or a busy node makes one too |
