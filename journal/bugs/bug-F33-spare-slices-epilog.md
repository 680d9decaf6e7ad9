# F33: A spare slice's epilog deleted a running job's data

**Found by** a model that tested the real programs.

**How it showed.** The staged files went a moment after the start.

**Cause.** Spares lay on the pieces' machine, and were tidied under the job's id.

**Fix.** A slice's epilog waits until its job has left the machine. Spare slices are taken only from other machines, and stand in only for a slice that has failed or is overdue.

**What failed.** The wait alone (16605fac) kept spares idle for the whole job, though the plan had promised them to others.

**Cost.** A slice that a job gives up early is idle while the job has another on that machine.

**Test.** `TestASlicesEpilogWaitsUntilItsJobHasLeftTheMachine`, `TestSpareSlicesLieOnOtherMachinesAndComeFreeAtTheStart`.
