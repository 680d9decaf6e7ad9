# A script that had exited with 0 ran again

**Found by** a tester, which is a model. The script left a helper that took 4 s to stop, and another node was shut down meanwhile.

**Cause.** The watchdog told of the exit only once the helper had gone, and dated it then.

**Fix.** It reports the outcome, with its time, during the grace. The other nodes are stopped from then on, and a later loss is no cause ([the redesign](bug-063-order-of-reconnection.md)).

**Tests.** `TestNoOrderOfReportsChangesAnOutcomeOrAStart`, whose shares have graces, and `TestAnExitIsToldAndStandsWhileItsLeftoversHaveTheirGrace`.

**Cost.** One more report and write for a share whose processes outlast its outcome.
