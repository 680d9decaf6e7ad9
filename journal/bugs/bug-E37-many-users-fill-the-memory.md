# E37: many users together exhausted a scheduler's memory

**Found** in the known issues by a model, which then had a replica with 1 GiB die at the fiftieth user's array.

**Cause.** Only each user's jobs had a limit.

**Fix.** All users' jobs may count for half of the machine's memory. A user may have as much as would be left, so a small job still gets in beside several large queues. A `max_jobs` above the default adds room for itself.

**Events** are weighed as they are saved. Once they take a user a quarter past the allowance, that user's holds and new limits are refused. A release, a settlement or a cancel never is.

**Holds and guests** counted for nobody at first. A cluster now counts each hold with its scripts, and refuses a new one unless eight such would fit. The parent asks again.
The parent counts each guest, and new ones wait while guests have a quarter of what jobs may.

**Tests:** `TestManyUsersTogetherCannotFillTheMemory` and `TestArraysCountTowardTheWholeMemory`. Events have `TestAJobsEventsCountTowardItsWeight` and `TestHoldsAndReleasesCannotFillTheMemory`.
Holds have `TestHoldsCannotFillAClustersMemory`.
