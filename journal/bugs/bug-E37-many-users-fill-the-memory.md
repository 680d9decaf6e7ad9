# E37: many users together exhausted a scheduler's memory

**Found** in the known issues by a model, which then had a replica with 1 GiB die at the fiftieth user's array.

**Cause.** Only each user's jobs had a limit.

**Fix.** All users' jobs may count for half of the machine's memory. A user may have as much as would be left, so a small job still gets in beside several large queues. A `max_jobs` above the default adds room for itself.

**Still open.** A job's events are bounded, but not weighed. A cluster does not count the parent's parts beside its own jobs, and the parent does not count its guests.

**Tests:** `TestManyUsersTogetherCannotFillTheMemory` and `TestArraysCountTowardTheWholeMemory`. `TestAJobsEventsCountTowardItsWeight` is expected to fail.
