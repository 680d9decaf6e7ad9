# A workflow that completed on silent machines ran again

**Found by** a tester, which is a model. Both agents of a piece were paused from just before T until it had been given up. They reported its completion before the next attempt.

**Cause.** Giving up on a share whose start was not known saved the run as broken from T, and nothing could take that back.

**Fix.** What is presumed of a share that is given up is kept with that share, and goes when its agent speaks ([the redesign](bug-063-order-of-reconnection.md)).

**Tests.** `TestNoOrderOfReportsChangesAnOutcomeOrAStart`, whose silences outlast the node timeout.

**Cost.** None beyond the redesign's.
