# A changed workflow lost its joint start

**Found by** a tester (a model), on real processes.

**How it showed.** After `hold` and `release`, or `limit`, a waiting workflow kept a whole cluster idle for hours. Released while its last attempt was fenced, it reserved nothing.

**Cause.** The parent tells a child of a joint start only when that differs from what it last told. A hold or a new limit makes the child drop the part, and the joint start
with it, but the parent remembered having told it. The new part was then reserved from the present moment. A released workflow's parts were queued only by its next round,
and a fence allows none.

**Fix.** One function follows every such change. It forgets the openings and what was told, and queues the parts itself if no round can begin.

**Tests.** `TestAWorkflowThatIsChangedKeepsItsJointStart`, `TestAWorkflowThatIsReleasedWhileFencedIsReserved`, and the seeded `TestAtRestEveryStartIsThatOfAPlanByPriority`.

**Cost.** None.
