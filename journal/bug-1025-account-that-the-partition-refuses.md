# 1025: an account that the partition refuses got a promise that was broken once a minute

**Found by** a tester, which is a model, on real Slurm. The last release has it too.

**Cause.** The bridge took Slurm's accepting its probe for proof that the owner may run the job. Without `EnforcePartLimits`, Slurm accepts such a job and leaves it pending.

**Fix.** In a partition that allows or denies accounts or QOSes, a probe is first tried with `--test-only`, which does check.

**Test.** `TestAProbeIsRefusedIfThePartitionWouldLeaveItPending`.

**Cost.** One more call for each probe there. A limit that Slurm applies only to a start, as a QOS's `MaxWall` without `DenyOnLimit`, still shows only at the gate.
