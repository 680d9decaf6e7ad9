# Joint starts chased each other through an ordinary job

**Found by** a developer, which is a model, in the simulator with real replicas, in one of 1,000 random tangles of workflows and jobs. It was not tried on real processes.

**How it showed.** Three workflows' joint starts went to and fro by hours, several times a second, with nothing else happening. Their reserved nodes moved with them.

**Cause.** One of them moved a job's reserved start, and the job took the next one's room. A survey names only the workflows that are themselves in the way, so the parent saw no circle to break.

**Fix.** A part whose joint start comes back to an earlier value is wavering, and a survey names those that waver ahead of a part that has lost its room to jobs. With it 500 other tangles and this one settled.

**A wrong guess.** We first held it back, since on seed 1101 the wait ratio was 1.07 with it, against 1.00 some changes earlier. Without it the ratio was 1.05, and [another bug](bug-1710-confirmed-start-passes-another.md) was found in that run.

**Tests.** `TestTheJointStartsOfTangledCirclesSettle`. `TestAllInTangledCirclesRun` plays such tangles to their end.

**Cost.** Such a circle is found only after 16 or more moves, which is a few seconds.
