# F184: reports failed once a job had used a partner

**Found by.** A model tester, at 1eb30806.

**How it showed.** `sacct` said that the cluster was unknown, and listed nothing.

**Cause.** It asked each job's cluster for its nodes, to count CPUs.

**Fix.** A partner is not asked. Until the run's own count is saved, such a piece shows the CPUs that it asked for.

**Test.** `TestReportsListAJobAtAPartner`.
