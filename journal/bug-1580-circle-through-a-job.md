# Joint starts chased each other through an ordinary job

**Found by** a developer, which is a model, in the simulator with real replicas, in one of 1,000 random tangles of workflows and jobs. It was not tried on real processes.

**How it showed.** Three workflows' joint starts went to and fro by hours, several times a second, with nothing else happening. Their reserved nodes moved with them.

**Cause.** One of them moved a job's reserved start, and the job took the next one's room. A survey names only the workflows that are themselves in the way, so the parent saw no circle to break.

**Open.** One fix was built. A part whose joint start comes back to an earlier value is wavering, and a survey names those that waver ahead of a part that has lost its room to jobs.
With it 500 other tangles and this one settled, and `scenarios`, `fairness` and the lab passed. But on seed 1101 the wait ratio was 1.07, against 1.00 before it and several other changes, and there was no time to tell which caused that. It was left out.

**Test.** `TestKnownJointStartsChaseEachOtherThroughAJob` is expected to fail. `TestAllInTangledCirclesRun` plays such tangles to their end.
