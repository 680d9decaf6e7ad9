# T39-3: the cancel of a piece that waited for a far service was accepted, and did nothing

**Found by** a tester, which is a model, in the fix for T36-1.

**How it showed.** A model wrote to a service that did not listen, and exited with 0. `tutti cancel ID+model` said "cancelled piece model", and the piece kept its nodes.

**Cause.** The parent takes the cancel of a piece that has an outcome as done, since its nodes are about to be free. Those of a sender may not be.

**Fix.** That cancel is refused, with the two that do end the wait: the service's and the job's.
To obey it was not built. A cancel that came just after an ordinary exit would drop the bytes of a piece that still counts as completed.

**Cost.** The piece cannot be freed alone. In any workflow across sites, a cancel between a piece's completion and its end is now refused, where it was taken as done.

**Wrong guess.** The report and I both blamed `Fleet.Cue`, which ignores a run that is decided. Mending that changed nothing, since no cue is sent.

**Test.** `TestASenderThatWaitsForAFarServiceIsFreedOnlyByThatOnesCancel`.
