# F71: a cut of 7 s ended a piece's grace

**Found by** a tester, which is a model. The bridge cancelled the Slurm job of a piece that was saving its work.

**Cause.** A stopped pilot was given up after 5 s of silence, whatever its grace.

**Fix.** It is given up only after a silence that is as long as the grace, and never just after an outage of the bridge.

**Cost.** A stopped piece whose node has died ends later, by its grace.

**Tests.** `TestASilentPilotIsLeftItsGrace`.
