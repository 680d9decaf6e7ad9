# Bug E23: a restored parent forgets a cancelled piece's grace

**Found by** a reviewer, which is a model, among the project's admitted limits.

**How it showed.** [In an explorer seed](bug-4951-what-a-restored-parent-forgets.md): 72.1 node-seconds for 80.3.

**Cause.** The lost parent had saved the piece's end, and told its cluster to forget it.

**Fix.** None, and none was built. A cluster could keep the end until the whole attempt has ended, which would mend that seed. But if all pieces end between the backup and the loss, no copy is left, as in [E7](bug-E7-restored-parent-loses-later-work.md).

**Test.** `TestARestoredParentChargesAGraceThatEndedAfterItsBackup` is expected to fail.
