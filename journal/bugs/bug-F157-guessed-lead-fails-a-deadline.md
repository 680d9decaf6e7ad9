# F157: a long first lead failed a deadline on idle nodes

**Found by** a tester, which is a model. Without the deadline the workflow started in seconds.

**Cause.** Until they are timed, prologs and epilogs get 5 minutes each, and no start is promised past a deadline.

**Fix.** The guessed share of the lead shrinks to what the deadline leaves. What has been timed does not. A guest's deadline now crosses to its host for that. The cost is that such a start is lost if the prolog really is that slow.

**Tests.** `TestBridgeLetsNoGuessAtItsLeadFailADeadline` on real Slurm, `TestBridgeKnowsAGuestsDeadline` and `TestOnlyWhatIsGuessedOfALeadGivesWayToADeadline`.
