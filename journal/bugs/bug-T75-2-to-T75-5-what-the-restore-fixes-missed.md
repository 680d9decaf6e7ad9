# Bugs T75-2 to T75-5: what the fixes to restores, members and revocations missed

**Found by** a model tester, which tried to break those fixes.

| Id | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| T75-2 | A submission that was under way at a revocation made a job that was not held | Its caller was checked only as it came, and a revocation holds the jobs that there are | The scheduler checks again as it makes the job | `TestASubmissionThatWasUnderWayMakesNoJobOnceItsUserIsRevoked` |
| T75-3 | After a whole restore, `release --restored` ran a job again whose dependent had started on another cluster | The dependent's cluster knew, and told nobody. Only a scheduler that is restored alone asks | It tells the job's scheduler, until that acknowledges it | `TestAWholeRestoreSetsApartAJobWhoseDependentStartedOnAnotherCluster` |
| T75-4 | Users could not find a leader that had moved, until the other replicas were restarted | Their gateways answered from their site files, though their links had followed the move | The gateway asks the transport | `TestAReplicaWithAnOldSiteFileTellsClientsOfOneThatHasMoved` |

**Wrong guess.** The gateway first served any later placement. `tutti restart` reads that directory to see who has the new site file, and so waited for new replicas that could not be ready. `TestSchedulersGainReplicasUnderLoad` showed it. It now follows only moves.

**Still open, of T75-3.** A dependent that is a workflow says nothing after a whole restore, since restored clusters drop their pieces. Word of any dependent comes only once it has stopped, and is lost with its cluster's leader.

**T75-5 is open.** A script that exits with 0 in the grace of `tutti down` is reported as lost with its node, so a restore does not set it apart. Counting that stop as a requeue's would also change a plain `down` and `up`, and we had no time to test that.
`TestKnownAScriptThatExitsWithZeroAtDownIsNotSetApart` shows it.

**Cost.** One look at the revocations for each job that is made.
