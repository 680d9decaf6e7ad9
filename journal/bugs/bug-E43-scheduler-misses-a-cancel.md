# E43: a job started though a cancel had named it

**Found** by a model, in the known issues.

**Cause.** A scheduler that fell silent between the [two rounds](../whole-changes.md) let the first lapse, though the others had made the cancel and freed its jobs' nodes.

**Fix.** It asks them before it lapses, and its jobs stay until all have answered. If any has made the cancel, so does it. It goes on asking for ten minutes, in case a second round comes late.
An answer can only carry out what the user has prepared, so no cluster gains a right over another's jobs.

**Cost.** A row on each scheduler for each such cancel. If the command dies between the rounds, its jobs wait for as long as one of its schedulers, or the parent, is away.

**What is no bug.** A cancel ends nothing if a scheduler is silent from the start. That one has never heard the ids, so it would start the named dependents of whatever was ended.
The command says so, and that the other jobs can be named alone. That is a refusal, and nothing is lost or answered wrongly.

**Test:** `TestASchedulerThatMissesTheSecondRoundOfACancelLearnsOfItFromTheOthers`.
