# F2: A new leader staged in again on a spare

**Found by** a model that tested the real programs.

**How it showed.** After an election two nodes staged in as number 0, and the workflow completed on damaged data.

**Cause.** The leader staged in on the first prepared nodes to report, and nothing saved said that another had begun.

**Fix.** The row of F1 has the node of each number. A new leader gives a number again only once it has heard that node, or its fence has passed.

**Test.** `TestAStageInOutlastsItsFenceAndItsLeaderAndRunsOnce`.
