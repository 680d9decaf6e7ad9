# F77: an owner released a task that an admin held

**Found by.** A model tester, at 1eb30806.

**How it showed.** The owner held an array, and an admin then gave a running task `requeue --hold`. The owner's release ran it again.

**Cause.** A ticket has a hold, and a requeue has one of its own. `holdOn` took the first that was set, and the check of a release read only the ticket's.

**Fix.** An admin's hold outranks any other in `holdOn`, and the check uses that too.

**Test.** `TestAnAdminsRequeueHoldsATaskThatItsOwnerHadHeld`.
