# Bug T11-4: a restore killed a `replace` job that awaited a node

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** It had begun after the backup and lost a node. A `continue` job went on.

**Cause.** Only `continue` was adopted short of nodes.

**Fix.** `replace` is too, with a vacancy for each missing node. No agent can say which node that was, so the vacancy has no name.

**Test.** `TestARestoredClusterAdoptsAJobThatAwaitsAReplacement`.
