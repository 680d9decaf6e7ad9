# T45-2: two faults in a stage-in cost a workflow its start on a full cluster (open)

**Found by.** A model tester, in the fix for T41-1.

**How it showed.** One piece's staging node was drained or cut off while another piece's agent restarted. The workflow waited out its `prepare_limit`, gave up that start, and then completed. Before the fix of T35-2 it lost its staged files, and failed.

**Cause.** The restarted node replaces the absent one in the stage-in. The absent one returns, and since it has staged, it puts its epilog off and stays busy. So the other piece stays a node short.

No fix was attempted, and it has no test.
