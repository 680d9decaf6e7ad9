# T29-5: a job that ran at a partner's showed one CPU for each node

**Found by.** A model tester, as what was left of F184.

**How it showed.** `sacct` and `squeue` were right only once it had ended. `TimeLimit=UNLIMITED` called its cluster unknown.

**Cause.** Both asked the cluster, and a partner's answers no such question.

**Fix.** The parent lists the CPUs that each running piece has reported, wherever it runs. The longest limit comes from the description that `sbatch` uses.

**A wrong guess.** We expected the change of limit to succeed then. A year does not fit the usual quota, so it is refused, with that cause.

**Test.** `TestAJobAtAPartnerHasItsCPUsItsLongestLimitAndItsNamedVariables`.
