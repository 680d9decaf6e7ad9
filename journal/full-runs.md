# Full runs of CI

Each is of `.ci/run` on a fresh clone, on 32 cores, with no wait for a calm host.

| Commit | Minutes | CPU-seconds that the host kept | Result |
| --- | --- | --- | --- |
| e1d997f1 | 22 | about 1,370 | Four tests failed. `TestBareCallsMakeOneJobOfAKey` and `TestAScriptRunsAsItsOwnerOrNotAtAll` met changes that had not been run against them. `TestBridgeRunsNoWorkflowAgainThatCompletedOnANodeWhichStaysSilent` ran a script twice. The client's test of keys is in [tests apart](tests-apart.md) |
| 69cfa40e | 25 | not kept | Passed |
| b296ee91 | 26 | not kept | The linter failed, and two tests. `TestTasksHaveTheirCallersLimitsHoweverTight` met a real bug: a verb that now skips the parser of flags was still given its `--`. `TestOnlyAnAdminReadsWhatAFailedPrologPrinted` was new, and its job ran on another node than it expected |
| 554a0cb1 | 28 | not kept | Passed |
