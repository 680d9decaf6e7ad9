# A forgotten task is outside its throttle

**Open.** A task that began after the backup goes on running when its cluster is restored, though its row is held and has no seat. The fence lifts once its machine is heard. Releasing another task then ran two under a throttle of 1.

Killing it would throw away work that its owner may want to settle. To count it, the lobby would have to follow runs that are in no ledger, and that a new leader learns of only as agents return.

**Test.** `TestKnownATaskThatARestoreForgotHasNoSeat`.
