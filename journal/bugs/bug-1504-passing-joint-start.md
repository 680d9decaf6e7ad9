# A joint start that lasted a moment let a lower job pass on another cluster

**Found by** a tester, which is a model, on real processes, with a checker of reserved starts. The last release has it too.

**How it showed.** A queued job was cancelled on one cluster. On another, where nothing had changed in the end, a narrow job started and a higher one lost nine hours.

**Cause.** A survey finds each workflow's openings with the others still at their old joint starts. So two were both told the start that had come free, and the next survey put the second right.
In between, its other cluster had reserved it there, and [backfilled before the job that this pushed back](bug-1501-room-never-taken-lets-a-job-pass.md).

**Fix.** For 2 s after a joint start has moved, the pass that confirms starts keeps the part where it was. Further moves do not prolong that, since on a busy site they never stop.

**Turned down.** To leave such a part out of that pass, as a new one is. Every early end moves many joint starts, so the two passes would seldom agree.

At first only a move to an earlier time counted. Another tester showed a move to a later one that lasted a survey, behind a workflow with no joint start yet (1663). A lower job then took the workflow's own room.

**Tests.** `TestAJointStartThatLastsAMomentLetsNoLowerJobPass` and `TestAJointStartThatIsLaterForAMomentLetsNoLowerJobPass`.

**Cost.** A job that fits only because of a move starts up to 2 s later. In a queue so deep that surveys take longer, a joint start may still be believed too soon, as the known issue on stale ones says.
