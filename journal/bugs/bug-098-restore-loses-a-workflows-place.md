# A restore let lower jobs pass a running workflow

**Found by** a tester (a model), on real processes.

**How it showed.** A workflow of priority 10 was running at the backup. After the restore, day-long jobs of priority 0 had its nodes.

**Cause.** A restore dropped each hold, so a child knew nothing of the workflow. The parent named only waiting parts to it, and requeued this one once all its clusters
had reported. By then each had started its own queue.

**Fix.** A restore keeps the part of each attempt that was under way. The first leader queues it as it would after a lost attempt, for as long as the parent's lease.
The parent names a part that a child has lost at once, and no longer withdraws it again at the next survey.

**Test.** That fix and its test have gone. A restore now holds every job, and they are released at once: `TestNoLowerJobPassesAWorkflowThatWasRunningWhenAllAreReleased`.

**Cost.** If the parent is not started, such a workflow's nodes stay idle for 25 s. A new field in a hold's row.

**What was dropped.** Only having the child wait for the parent's list would have failed whenever the parent came up 1.5 s later.
