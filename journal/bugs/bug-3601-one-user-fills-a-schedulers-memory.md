# One user could still fill a scheduler's memory

**Found** by a model that read the limit of [bug 170](bug-170-combinations-fill-the-parent.md) again.

**Two ways.** The allowance was 2 GB whatever the machine, which is more than a small one has left. And only submissions were weighed: `tutti after` could give each of a million jobs 16 dependencies, which count for 4.8 kB a job, and repeat that without end. We first guessed 1,000, but a change was already limited.

**Fix.** The allowance is at most an eighth of the machine's memory, and each change of dependencies counts against it. A lower fixed default was not chosen, since it would refuse a million ordinary jobs on machines that hold them.

**What stays.** Events in a job's history are bounded for each job but not weighed, and many users together can still take more than a machine has.

**Test:** `TestChangedDependenciesCountAgainstASmallMachinesMemory`.
