# T37-2: a stage-in from format 6 was not awaited on a node that the upgrade removed

**Found by.** A model tester, on the last release and then the unchanged programs.

**How it showed.** The job staged in on another node and completed. The old stage-in then wrote over its result.

**Cause.** The fix of [T30-9](bug-T30-9-upgrade-forgets-a-stage-in.md) left out removed nodes, whose agents may never be heard again.

**Fix.** The presumed stage-in's row says how many layouts the cluster had when it could begin. If it has more now, removed nodes are awaited too. A flag from the first leader would have missed a node that is removed during the wait.

**Cost.** After such an edit the job usually waits for its whole `prepare_limit`, also if the only removed nodes went long ago.

**Test.** `TestAnUpgradeAwaitsARemovedNodeOnlyIfItMayHaveStagedIn`.
