# F147: one user's ensembles took several times their allowance of a cluster's memory

**Found** by a model that tested under stress, with 60 ensembles of 32 tasks and a script of 1 MB.

**Cause.** The parent counted an array's script once, but each hold on a cluster has a copy.

**Fix.** At the parent it counts once for each task that the throttle lets be under way. An array of one piece counts for no more copies than the largest cluster has nodes.

**Cost.** A user is refused sooner, unless the arrays have throttles. Arrays from before the upgrade keep their old weight.

**Test:** `TestAnEnsemblesScriptCountsForEachTaskThatMayBeHeld`.
