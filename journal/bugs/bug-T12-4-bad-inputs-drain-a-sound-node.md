# T12-4: six bad inputs drained a sound node

**Found by** a model tester.

**How it showed.** Six tasks of one array exited with 1 on the only free node. It was drained for 10 minutes, and another user's promised booking failed for good.

**Cause.** 60879498, an attempt at [E18](bug-E18-node-fails-job-after-job.md), blamed a node on which alone a script kept failing. On a full cluster, quick failures always gather on the one free node.

**Fix.** 313b8290 undid it, so E18 stays open.

**Test.** It has none of its own. `TestANodeThatFailsOneUsersScriptsInARowIsTakenOut` is expected to fail, and breaks the build if such failures drain a node again.
