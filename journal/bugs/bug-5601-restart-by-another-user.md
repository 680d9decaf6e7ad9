# Another user's `restart-piece` got a false reason

**Found by** a tester (a model), as a lead.

**How it showed.** It said "the piece has no script", and exited with 1 and not 3.

**Cause.** The piece was checked before the caller, on a view that hides others' scripts.

**Fix.** `CheckRestart` checks the caller first, for the parent and the clusters.

**Test.** `TestAnotherUserIsNotPermittedToRestartAPiece`.
