# F179: a machine's name found no running job on its slices

**Found by.** A model tester, at 1eb30806.

**How it showed.** `squeue -w MACHINE` listed nothing.

**Cause.** Only a finished job's summary said that its nodes are slices.

**Fix.** Every summary that names nodes says so: a child's, the parent's and a host's.

**Test.** `TestAMachinesNameFindsWhatRunsOnItsSlices`.
