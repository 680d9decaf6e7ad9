# A completed hetjob ran again for an agent that was paused over T

**Found by** a tester, which is a model. An idle node's agent was stopped from just before T for 24 s. Every node started, and the script exited with 0.

**Cause.** A run that already had an outcome never got a start. The piece's lease ran out, its start stayed empty, and the parent took it for one that had never started.

**Fix.** The start is derived with the outcome, whenever the last share's is heard ([the redesign](bug-063-order-of-reconnection.md)). A run that times out with its start unconfirmed now has a start too.

**Tests.** `TestNoOrderOfReportsChangesAnOutcomeOrAStart` checks the start of every run.

**Cost.** A quick script's exit used to give its whole piece a start, so that its partners' leases grew while one of its nodes might never start. That waits for all of its nodes now, as for any other piece.
