# 1025: an account that the partition refuses got a promise that was broken once a minute

**Found by** a tester, which is a model, on real Slurm. The last release has it too.

**Cause.** The bridge took Slurm's accepting its probe for proof that the owner may run the job. Without `EnforcePartLimits`, Slurm accepts such a job and leaves it pending.

**Fix.** In a partition that allows or denies accounts or QOSes, the probe is first submitted as a held job, whose reason is read, and which is then cancelled.

**What failed.** `sbatch --test-only` passes such a job. The probe itself shows the reason for under a second, and then `BeginTime`.

**Test.** `TestAProbeIsRefusedIfThePartitionWouldLeaveItPending`.

**Cost.** One more job for each probe there. A limit that Slurm applies only to a start, as a QOS's `MaxWall` without `DenyOnLimit`, still shows only at the gate.
