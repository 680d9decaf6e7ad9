# Bug T2-2: a restore loses a moved node's drain

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** A drained node moved to another cluster after the backup. That cluster was restored, and the node took jobs.

**Cause.** The drain is carried once, by a call, and the old cluster then forgets it.

**Fix.** The backup has the drain, in the old cluster's rows, and the restore takes it from there. If the backup lacks that cluster, the node is drained with a reason that says so. The roster could not keep it, since a stopped site's is saved before any cluster can be asked.

**Test.** `TestARestoreKeepsTheDrainOfANodeThatHasMovedSince`.
