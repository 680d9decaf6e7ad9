# Bug F57: `release --restored` failed a job that had completed in time

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** A job with a deadline completed after the backup. Its last start had passed at the release, so it failed, and its dependent was cancelled.

**Cause.** Only bookings were set apart, and only at the moment of the restore.

**Fix.** The lobby asks its host for a job's last start, by its deadline, booking or reservation. A restore's hold is set apart when a deadline's timer fires, when a later attempt is taken over, and by a release that comes too late. It can then be settled, or released again by its id.

**Wrong guess.** A check during the restore, as for bookings, misses a last start that passes before the release, and a reservation that has ended.

**Test.** `TestReleasingAllThatARestoreHoldsFailsNoJobWhoseLastStartHasPassed`.
