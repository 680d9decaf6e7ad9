# A piece got the bridge's limit on locked memory

**Found by** a tester, which was a model, on real Slurm. With the bridge at 64 KiB and the nodes at 8 MiB, the script had 64 KiB. An interconnect needs more.

**Cause.** `sbatch` passes its caller's limits on, and the caller was the bridge.

**Fix.** Pilots are submitted with `--propagate=NONE`. So a piece has its node's limits under those of its submitter, as on a cluster of Tutti's own.

**Test.** `TestBridgeGivesAPieceNoneOfItsOwnLimits`.
