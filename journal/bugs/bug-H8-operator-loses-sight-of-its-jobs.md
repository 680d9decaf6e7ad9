# H8: taking an Operator's right away killed its running pieces

**Found by** a tester, which is a model, on real Slurm with `PrivateData=jobs`. Within 2 s the workflow was requeued, since Slurm no longer knew its job.

**Cause.** `squeue` then leaves out others' jobs, with no error. The bridge read its right only every 30 s, and believed its scans even after that.

**Fix.** An Operator's scan that lacks a pilot's job asks for the right again. Without it the scan fails, as if the controller were away, and pieces go on.

**Cost.** While the right is gone, a job that has really vanished is not noticed either.

**Test.** `TestAnOperatorBelievesThatAJobHasGoneOnlyWhileItHasItsRight`.
