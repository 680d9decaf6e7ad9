# The bridge misread some of what newer versions of Slurm say

**Found by** a reviewer, which is a model, by reading Slurm's source up to 26.11. None was run on such a version, before or after.

**Cause.** A flat topology's `AlphaStepRank` was refused. `MaxTRESRunMinsPU`, `MaxTRESRunMinsPA`, `MAX_TRES_GRES`, `PreemptMode=PRIORITY` and degraded nodes were not known. A bill kept its fraction.

**Fix.** Each is read as that review describes it. Under preemption by priority, a victim must be below every urgent probe. A job whose reason mentions the topology waits for nodes.

`ResumeTimeout=INFINITE` was missed then, and is [5400](bug-5400-lead-lacks-time-to-power-down.md).

The exact texts of the topology's reasons were not at hand, so that rule is a guess. `squeue --name`, which 26.11 deprecates and still takes, is unchanged.

**Tests.** The last five in `slurmcli/newer_test.go`.
