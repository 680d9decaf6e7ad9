# 1032: on a Slurm cluster `scancel $SLURM_ARRAY_JOB_ID` can cancel an unrelated job

**Found by** a tester, which is a model, on real Slurm. The last release has it too. It is still open.

**Cause.** A task's script is given Tutti's id of its ensemble under that name, and there `scancel` is the real Slurm's.

**Why it stays.** Scripts name folders after that variable, and a workflow's pieces must agree on it. Unset, it would put two ensembles' results in one folder. With another value, pieces on two kinds of cluster would use different folders.
Both fail silently in scripts that work today, while this needs a Slurm job of the same owner and number. Neither was built.

**Test.** `TestKnownARealSlurmIsNotGivenTuttisIdOfAnEnsemble`, which is expected to fail.

**Settled:** [ids that no real Slurm has](../ids-apart-from-slurm.md) remove the harm.
