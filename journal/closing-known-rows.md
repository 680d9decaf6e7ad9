# Closing the README's known rows

Each row below was fixed by one rule, and has a test that fails without it. The testers are models.

| Row | Cause | The rule | Test |
| --- | --- | --- | --- |
| D54-2 | A commit says that the last attempt's epilogs may still be running. A bridge ignored that, and the link between sites dropped it | Every kind of cluster gets that word, reports it, and begins no stage-in until it is lifted | `TestAFallBacksStageInAtAPartnerWaitsForEpilogsAtHome`, `TestNoStageInBeginsWhileTheLastAttemptsEpilogsMayRun` |
| S1 | A script's own exit after `restart-piece` became a loss only if it was *heard* past the limit. Word that came 60 ms earlier began a restart that had no time | The exit is saved. If the restart has not begun by the limit, that exit makes the attempt a loss, whenever it was heard | `TestAnExitIsNoTimeoutThoughItIsHeardBeforeTheLimitIfTheRestartNeverBegins` |
| S2 | A stage-in is charged for at most its limit, but each leader counted that limit afresh. So a node that staged in again under a new leader was charged twice: 263 node-seconds in the test, for 243 | The part of the limit that has been charged is saved with the charge | `TestAllLeadersTogetherChargeAStageInForAtMostItsLimit` |
| T50-12 | The plan leaves out a node whose epilog is overdue, as it does a failed one, and the reason knew only the plan | A job that would fit with those nodes is told that it waits for them | `TestAJobThatWaitsForNodesWhichOweTheirEpilogsIsToldSo` |
| T50-7 | `tutti revoke` holds a user's jobs in the log, which a restore takes back. The revocation itself survives | A restore compares the backup's revocations with the site's, and sets apart the jobs of whoever has been revoked since. It cannot see `--keep-jobs`, so it holds those too | `TestReleasingAllThatARestoreHoldsLeavesOutARevokedUsersJobs` |

Our first test of D54-2 passed without the fix. With a short `prepare_limit` the partner's lead begins so late that the epilogs are over by then.

S1 and S2 had been shown by 150 timings of one explorer seed each. The two small tests replace those.

## What a tester found meanwhile

| Find | Cause | The rule | Test |
| --- | --- | --- | --- |
| T52-1: `release --restored` ran a job again whose dependent had finished on another scheduler | The others answered the restored one from their live jobs only | They also read their history, off the loop. The question names the oldest held job, which keeps the answer short | `TestARestoredJobIsSetApartIfAnotherSchedulerRunsItsDependent` |
| T52-2: a whole restore gave 5 s to scripts that had outlived their agents | It stopped them as `tutti down` does | It stops them as for a requeue. One that is frozen is still killed, since nobody can say whether a later attempt has followed it | `TestAWholeRestoreGivesTheirGraceToScriptsThatHaveOutlivedTheirAgents` |
| T52-3: `service_exit = "ignore"` hid a failed `prepare` | A stage-in's order is made from the script's | It drops that setting with the service's others | `TestAServicesErrorMeansWhatItsOwnerHasSaid` |
| T52-4: it also hid an error that a lost node had caused | The watchdog dropped the code before a scheduler could weigh it against the loss | The report says that an error was ignored, and a loss explains that as it does any failure | `TestAnErrorThatIsToBeIgnoredIsStillPutDownToALostNode` |
| T52-5: `retry_on` lost a race with a partner that failed for the closed socket | Only the code of the piece that was dated first counted | Any failure within the 0.25 s in which ends have no order counts | `TestEitherOfTwoCloseFailuresHasAWorkflowTriedAgain` |
| T52-6: every retry ran on the node that had just failed it | Only a failed launch was remembered | A failed script is too, so the next attempt takes other machines if there are enough | `TestAJobThatIsTriedAgainAvoidsTheMachineOnWhichItFailed` |
| T52-7: a restore thawed a stale attempt, which overwrote a finished result | Agents kept the time of their last order only in memory, and a restart looked like no order | They save it with their scheduler's progress, and at each start. After a reboot they give a time that is no earlier | `TestARestartedAgentStillTellsWhenItWasLastToldToStartAShare` |
| T52-8: the dependent of a job that the backup lacked passed its epilog | The restore's fence covered only the backup's ids | It also covers the jobs that were found | `TestTheDependentOfAJobThatTheBackupLacksWaitsForItsEpilog` |
| T52-9: after a change of leader a job in its grace read `unknown` for 10 s, and `release --restored` passed over it | A run that is stopping stayed unknown after any silence, and that state replaced the hold's cause | It does not if only the leader was new and nothing of the run has ended. The cause stays | `TestAWorkflowInItsGraceShowsItsRestoresHoldThroughAChangeOfLeader` |
| T52-10: `service_exit = "ignore"` hid a waiting service that could not begin | The launcher's exit after the cue passed for the script's | The launcher says so, on the socket that brought its cue | `TestAnIgnoredExitHidesNoServiceThatCouldNotBegin` |

For T52-7, to count every restart of an agent as an order would have been safe and shorter. But a whole restore restarts every agent, so no frozen script would ever have had its grace.
Our first fix of T52-1 read an array's row in the midst of a scan, and the two waited for one lock.

## What stays open, and what we learnt of it

| Row | What we learnt |
| --- | --- |
| R1 | It needs no rare seed. A scenario with a host that is away for 40 s is charged 98 node-seconds of 175 at its home |
| T51-5 | A guard could skip the pilot's order once Slurm has signalled it. But the pilot's list of earlier steps would then signal the same tasks, so that list must count Slurm's signal too. Slurm's may also come second. The test plays the first order, in one guard |
| T51-7 | The test shows that a guard ignores its `slurmd`'s time of boot. A restart does not show that a step failed for it, so to heed that would be one more guess. It may belong with E11 |
| G13 | The released API says that an id modulo 1000 names its scheduler, so every fix breaks programs that follow the manual |
