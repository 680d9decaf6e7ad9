# Bugs T75-2 to T75-5: what the fixes to restores, members and revocations missed

**Found by** a model tester, which tried to break those fixes.

| Id | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| T75-2 | A submission that was under way at a revocation made a job that was not held | Its caller was checked only as it came, and a revocation holds the jobs that there are | The scheduler checks again as it makes the job | `TestASubmissionThatWasUnderWayMakesNoJobOnceItsUserIsRevoked` |
| T75-3 | After a whole restore, `release --restored` ran a job again whose dependent had started on another cluster | The dependent's cluster knew, and told nobody. Only a scheduler that is restored alone asks | It tells the job's scheduler, until that acknowledges it | `TestAWholeRestoreSetsApartAJobWhoseDependentStartedOnAnotherCluster` |
| T75-4 | Users could not find a leader that had moved, until the other replicas were restarted | Their gateways answered from their site files, though their links had followed the move | The gateway asks the transport | `TestAReplicaWithAnOldSiteFileTellsClientsOfOneThatHasMoved` |

**Wrong guess.** The gateway first served any later placement. `tutti restart` reads that directory to see who has the new site file, and so waited for new replicas that could not be ready. `TestSchedulersGainReplicasUnderLoad` showed it. It now follows only moves.

**The rest of T75-3.** A dependent workflow said nothing after a whole restore, since restored clusters dropped their pieces, and any dependent spoke only once it had stopped.
Clusters now tell the parent of every old piece. The question that a scheduler asks when it is restored alone is now asked after any restore, and one that has dependents answers only when its old runs have ended.
`release --restored` waits for those answers, so it can take as long as a dependent's grace, and is refused while a scheduler is down.
The tests are `TestAWholeRestoreSetsApartAJobWhoseDependentWorkflowStarted` and `TestARestoresJobsAreNotReleasedWhileADependentMayYetShowThatOneHadEnded`.

A chain across three schedulers is not waited for, since answers that wait for each other could form a circle. Its first job is held again when word comes, if it has not started.
We first had the answer depend on a walk through all live jobs. That would have run every 2 s for each cluster, so it goes by the jobs that are awaited.

**T75-5.** A script that exited with 0 in the grace of `tutti down` was reported as lost with its node, so a restore did not set it apart. The tester proposed to count that stop as a requeue's.
That would have held, after a plain `down` and `up`, every job that saves a checkpoint and exits with 0. So the run carries the fact apart, as `zero_at_down`, and only a restore reads it. The test is `TestARestoreSetsApartAScriptThatExitedWithZeroAtDown`.

**Cost.** One look at the revocations for each job that is made.
