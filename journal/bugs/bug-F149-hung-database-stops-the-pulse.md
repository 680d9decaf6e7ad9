# F149: a hung slurmdbd cost promised starts

**Found by** a tester, which is a model. The reaper removed a live bridge's reservations.

**Cause.** Reading the settings waited 20 s for `sacctmgr`, and the pulse lasts 18.

**Fix.** A listing of QOSes is asked for in the background, and the last answer stands. The pulse is also renewed beside any visit that takes over 4 s, whatever holds that up. Cutting a long visit short was not built, since a few slow errands would starve the rest.

**Tests.** `TestBridgeKeepsItsPromisesWhileSlurmsDatabaseHangs` on real Slurm, and `TestThePulseOutlastsALongVisit`.
