# T29-3: a workflow whose pilots Slurm refuses is reserved without end

**Found by** a tester, which is a model, on real Slurm, with plug-ins that forbid `--nodelist` or move short jobs to another partition. It is open.

**Cause.** Only a probe's refusal fails a part. A pilot's gives up the hold, and nothing counts those.

**Not tried,** for lack of time: counting a workflow's holds that end so, and refusing its part once they span 10 minutes.

**Test.** `TestAPartFailsIfSlurmTakesItsProbeAndRefusesItsPilot` is expected to fail.

**Closed** in [agreeing with real Slurm](../agreeing-with-slurm.md#one-rule-for-refusals).
