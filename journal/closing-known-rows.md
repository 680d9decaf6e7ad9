# Closing the README's known rows

Each row below was fixed by one rule, and has a test that fails without it. The testers are models.

| Row | Cause | The rule | Test |
| --- | --- | --- | --- |
| D54-2 | A commit says that the last attempt's epilogs may still be running. A bridge ignored that, and the link between sites dropped it | Every kind of cluster gets that word, reports it, and begins no stage-in until it is lifted | `TestAFallBacksStageInAtAPartnerWaitsForEpilogsAtHome`, `TestNoStageInBeginsWhileTheLastAttemptsEpilogsMayRun` |
| S1 | A script's own exit after `restart-piece` became a loss only if it was *heard* past the limit. Word that came 60 ms earlier began a restart that had no time | The exit is saved. If the restart has not begun by the limit, that exit makes the attempt a loss, whenever it was heard | `TestAnExitIsNoTimeoutThoughItIsHeardBeforeTheLimitIfTheRestartNeverBegins` |
| S2 | A stage-in is charged for at most its limit, but each leader counted that limit afresh. So a node that staged in again under a new leader was charged twice: 263 node-seconds in the test, for 243 | The part of the limit that has been charged is saved with the charge | `TestAllLeadersTogetherChargeAStageInForAtMostItsLimit` |
| T50-12 | The plan leaves out a node whose epilog is overdue, as it does a failed one, and the reason knew only the plan | A job that would fit with those nodes is told that it waits for them | `TestAJobThatWaitsForNodesWhichOweTheirEpilogsIsToldSo` |

Our first test of D54-2 passed without the fix. With a short `prepare_limit` the partner's lead begins so late that the epilogs are over by then.

S1 and S2 had been shown by 150 timings of one explorer seed each. The two small tests replace those.
