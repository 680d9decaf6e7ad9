# A script that fails early for a dead node is a `timeout`, if the bridge is down until Slurm forgets its job

**Found by** a tester, which is a model, on real processes. It shares its cause with [885](bug-885-timeout-on-a-receipt.md), whose entry has the test, and the fix or why there is none.

**Settled.** The reaper now [copies the time of Slurm's verdict](../evidence-on-slurm.md).
