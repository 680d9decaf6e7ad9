# N4: `scancel -t` picked the wrong jobs while a partner was cut off

**Found by.** A model that read the code.

**How it showed.** `-t RUNNING` cancelled a waiting job, and `-t PENDING` left it in silence.

**Cause.** An unknown state counted as running.

**Fix.** A job that may be either is left, the rest are cancelled, and the command fails and names it. One that is known to have been given nodes still counts as running in a filter.

**Test.** `TestScancelByStateLeavesAJobThatMayBeInAnother`.
