# A restore still released a workflow in doubt, if another piece had a silent agent

**Found by** a tester, which is a model, on real processes, in reading [the fix](bug-1460-restore-releases-a-doubt.md) that it gets round. The completed work ran twice.

**Cause.** That fix asked whether the cluster that was speaking had forgotten the piece in doubt. When a second cluster forgot its own piece later, the loss was dropped, and the doubt with it.

**Fix.** It asks that of all the attempt's pieces.

**Test.** `TestADoubtOutlastsAClusterThatHasForgottenTheAttempt`.
