# F72: scancel did not cancel a piece that asked to be requeued

**Found by** a tester, which is a model. A script that calls `tutti requeue` on SIGTERM ran again after every `scancel`.

**Cause.** The parent heeded the wish before it looked at the outcome. Clearing the wish at the bridge would not have done, since a partner's script has the same trap.

**Fix.** A piece that was cancelled at its own cluster cancels the workflow, whoever has asked for another run. The bridge waits for Slurm's verdict on a job that was ended in the grace of a requeue.

**Cost.** Such a workflow waits for the epilog.

**Tests.** `TestBridgeMakesOfAScancelOneSIGTERMAGraceAndACancel`, on real Slurm, and `TestAScancelInTheGraceOfARequeueStands`.
