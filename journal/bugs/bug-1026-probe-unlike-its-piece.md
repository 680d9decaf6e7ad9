# 1026: the bridge's probe kept a workflow from starting that Slurm would run

**Found by** a tester, which is a model, on real Slurm. The last release has it too.

**Cause.** The probe and the receipt asked for no GPU, so a QOS that demands one of every job refused them. And under `MaxSubmitJobs` the probe took the owner's last place from the pilot.

**Fix.** Both ask for the piece's GPUs. A user's probes are removed while Slurm refuses that user's pilot for such a limit.

**Tests.** `TestAProbeAsksForTheGPUsOfItsPiece`, `TestAProbeGivesWayToItsOwnersPilot`. The receipt's option has no test.

**Cost.** A field in tickets. A user with no place to spare gets no receipt, and that user's other workflows wait for a rank.
