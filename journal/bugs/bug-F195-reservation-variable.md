# F195: `SLURM_JOB_RESERVATION` was unset

**Found by.** A model tester, at 1eb30806.

**How it showed.** A script could not tell that it ran in a reservation.

**Cause.** It was not among the options that are repeated in variables.

**Fix.** It is.

**Test.** `TestOptionsAreRepeatedInVariables`.
