# `tutti clusters` went on warning that a bridge's holds would outlast it

**Found by** a tester, which is a model, on real Slurm. The last release has it too.

**Cause.** The last pulse had failed, and with nothing left in Slurm no other was tried.

**Fix.** The failure is forgotten when no pulse is needed.

**Test.** `TestFailureOfAPulseIsForgottenOnceNoneIsNeeded`.
