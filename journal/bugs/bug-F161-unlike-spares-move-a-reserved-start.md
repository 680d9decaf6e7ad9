# F161: spares of another kind let a lower job pass

**Found** by a model that tested the order and the appointments, on real processes. A higher job's reserved start jumped by 19 hours during a prolog.

**Cause.** Such a spare may come to run the workflow, so it was planned for the whole limit.

**Fix.** That time is now undecided room. It vetoes starts and keeps promises out, but moves no reserved start.

**That was not enough** on real processes, where a spare may pass its prolog a moment before the hold's own node, and so counted as its own. It now stays a spare while that node is in its prolog, and the start does not come earlier for it.

**Test:** `TestNoLowerJobPassesWhileSparesOfAnotherKindArePrepared`.
