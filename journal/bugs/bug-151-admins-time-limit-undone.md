# The bridge undid an admin's lower time limit

**Found by** a tester, which was a model, first by reading and then on real Slurm. `scontrol update TimeLimit=2` on a running piece was put back within 5 s.

**Cause.** The bridge prolongs a pilot by its wait at the gate. It did so whenever the job's end was too soon, since a crash of the controller can undo the change.

**Fix.** After go, it prolongs only a job that has the very limit that it was submitted with, which is what a crash leaves. An admin who sets exactly that limit is still overruled, by at most the wait at the gate.

**Test.** `TestOnlyALimitThatACrashHasUndoneIsProlongedAgain`.
