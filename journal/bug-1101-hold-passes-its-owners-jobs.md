# A promised workflow passes its owner's earlier jobs

**Found by** a developer, which is a model, in the simulator. It was not tried on real processes.

**How it showed.** A job was to begin in 2,000 s. Its owner's later workflow of two hours was promised a start behind it, and moved to the present at once. The job began 90 minutes late. The last release does the same.

**Cause.** A hold counts in full against its owner's queued jobs, and does so by ranking before them. It also looks for an earlier start at that rank, as the manual says.

**Open.** No code was tried. The hold would need one rank for its cost and another for its moves. Two attempts to count holds apart from their rank were worse than the bug, and were undone.
To allow a move only after some job has ended early would help only on a quiet cluster.

**Test.** `TestKnownAPromisedWorkflowMovesAheadOfItsOwnersEarlierJob` is expected to fail.
