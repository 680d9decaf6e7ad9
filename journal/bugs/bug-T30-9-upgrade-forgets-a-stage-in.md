# T30-9: a stage-in that runs through an upgrade can go on beside its job

**Found by.** A model tester, on the last release and then the unchanged programs.

**How it showed.** Every process got SIGTERM, and the stage-in outlived its agent. That came back 23 s after the schedulers. By then the job had completed on another node, and the old `prepare` had written over its result.

**Cause.** Format 6 saves that a job is being prepared, and not on which nodes. Its stage-ins have no fence either. So the new leader knows of nothing that it should wait for.

**Fix.** The first leader of format 7 presumes a stage-in for each job or hold that is being prepared and has one, and saves that. It is astray until every node has been heard to run none, or for its `prepare_limit`. One set of unheard nodes serves all jobs, since an entry for each job on each node would be too many. Marks in jobs' and holds' own rows were the first idea, but one flag for the cluster covers both.

**Cost.** If any machine is away at the upgrade, such a job waits for its whole limit, which each new leader counts afresh. A workflow can miss its start by that.

**Left.** Nothing is presumed of a stage-in that format 6 had already given up, since no row tells of it, or of a replacement's.

**Test.** `TestAStageInFromBeforeAnUpgradeIsAwaitedForItsLimit` and `TestAStageInFromBeforeAnUpgradeIsAwaitedUntilEveryNodeIsHeard`. `TestKnownAStageInThatWasGivenUpBeforeAnUpgradeIsForgotten` is expected to fail. A replacement's has no test of its own.
