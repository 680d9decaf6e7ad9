# 6502: a test counted its own set-up as a part of the grace

**Found by** CI on a host that stalled, where `TestTasksHaveTheirJobsGraceWhenItIsRequeued` failed. Its output was lost, so this is the likeliest cause and not a sure one.
A developer, which is a model, stopped the test's processes for 1 to 3.5 s at a time, and two runs of ten failed.

**Cause.** In one, the grace was 15.0 s but began 3.4 s late. The test's clock began before it had made Slurm's links, written a file, and had `scontrol requeue` saved by the replicas. The fault was the test's.

**Fix.** The script must live for the whole 15 s from the question, where 14.5 s would do. It must still die within 17.5 s of the question, but that clock no longer includes the test's own set-up. We first counted from the answer (31a85bf1). A second reader saw that nothing then bounded a slow `scontrol`, so the saving counts again, and a stall in it can still fail the test.

**What remains.** In the other, a task had not saved its work in time. It needs 12 s of its 15, so any stall of 3 s at the beginning or the end of the grace does that.

**Two more tests failed in that run.** `TestBridgeRunsOnceWhateverAScriptDoesToItsJob` failed here twice: from a stall of 5.2 s over T, which is longer than the start's window, and from the stray SIGTERM of
[6401](bug-6401-guard-signals-the-whole-machine.md). `TestBridgePreemptsForAnUrgentWorkflowBesideAFullTuttiCluster` passed all 15 runs under stalls. That signal would fail it too, by ending its bystander.
