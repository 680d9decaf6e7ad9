# Workflows that waited for one cluster idled another

**Found by** a tester (a model), on real processes.

**How it showed.** An ensemble waited three hours for cluster a. A short job on the idle cluster b waited about a second for each task.

**Cause.** A part whose turn has come nudges the parent, and keeps its own earliest start for a second in case its joint start is out of date. That kept the next part from its
turn. When the second was over the next did the same.

**Fix.** Once room has been kept in vain, and until a whole pass has ended, a part whose joint start is later nudges without keeping anything. One pass goes through the whole line.

**Test.** `TestWorkflowsThatWaitForOneClusterDoNotIdleAnother`.

**Cost.** A lower job can still wait that one second. On the simulated day of [the change to joint starts](bug-095-displacing-at-the-wrong-start.md), with this one too, the
wait ratio was 0.90, and 0.94 for ensembles. The clusters lost 0.40, 0.48, 0.43 and 0.36 points.

**What was dropped.** Never keeping room against a later joint start is simpler. But when a job ends early the joint start is always out of date, and a lower job would take the gap
in that same pass.
