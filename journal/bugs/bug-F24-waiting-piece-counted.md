# F24: waiting piece counted

**Found by** a model tester.

**How it showed.** A loss under a piece that still waited counted as a run of its script.

**Cause.** The rules for `no_requeue` and for the count of restarts did not ask whether it had been cued.

**Fix.** Both ask `awaitsCue`, and a share that has left gets no cue.

**Test.** `TestALossUnderAPieceThatStillWaitsIsNoRunOfItsScript`.
