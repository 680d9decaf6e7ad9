# 5403: a piece that a `job_submit` plug-in refused waited for ever

**Found by** a model that read the code, and shown on real Slurm.

**Cause.** `sbatch` calls that an unspecified error, which was taken for a passing one.

**Fix.** It is a refusal. A plug-in that returns the code of a passing fault is still believed.

**Test.** `TestBridgeFailsAPieceThatItsPartitionOrAPluginRefuses`.
