# T36-2: a call to a far piece that had been cancelled hung

**Found by** a tester, which is a model. The kept nodes came with T29-1's fix.

**How it showed.** After `tutti cancel ID+viewer`, the model wrote a line to the viewer and exited with 0. It kept its nodes, and its service ran on, until the limit. A model that waited for an answer was never reset.

**Cause.** T33-2's fix had the parent answer only for a piece that had completed. A call for a cancelled one went to its site, which had dropped the run, and silence looks like an outage.

**Fix.** The parent answers for every piece whose end lets the rest go on: one that has completed, or has ended by a cancel or as a service.
A piece that failed or was lost is left out. Its workflow is being stopped, and a reset could turn the caller's requeue into a failure.

**What is left.** The reset takes 15 s, which is T33-2.

**Test.** `TestACallToAFarPieceThatWasCancelledIsReset`.
