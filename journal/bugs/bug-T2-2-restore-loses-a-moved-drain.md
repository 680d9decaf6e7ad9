# Bug T2-2: a restore loses a moved node's drain

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** A drained node moved to another cluster after the backup. That cluster was restored, and the node took jobs.

**Cause.** The drain is carried once, by a call, and the old cluster then forgets it.

**Fix.** None yet, and none was tried. The roster could keep it, as it does for a change of slices.

**Test.** `TestKnownARestoreLosesTheDrainOfANodeThatHasMovedSince` is expected to fail.
