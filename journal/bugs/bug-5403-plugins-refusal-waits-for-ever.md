# 5403: a piece that a `job_submit` plug-in refused waited for ever

**Found by** a model that read the code, and shown on real Slurm.

**Cause.** `sbatch` calls that an unspecified error, which was taken for a passing one.

**Fix.** It is a refusal once it has lasted for 10 minutes, and the reason has the plug-in's words. The first version failed the piece at once, and a model tester lost a workflow to a refusal of 10 s.

**Tests.** `TestAPluginsRefusalFailsAPartOnlyIfItLasts`, and `TestBridgeFailsAPieceThatItsPartitionRefusesAndGivesAPluginsReason` on real Slurm.
