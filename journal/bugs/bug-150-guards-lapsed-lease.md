# A guard's lapsed lease failed the workflow

**Found by** a tester, which was a model, on real Slurm. A second node was cut off until its guard had killed the task there. When the cut was mended, `srun` reported the kill, and the user's program was blamed.

**Cause.** The watchdog was given each lease at once, and the guards only as it reached them. So the script could outlive its tasks by one step of the lease.

**Fix.** The watchdog gets a lease only once every guard has it, so it stops the script first. The first lease comes with the start order, and cannot wait. If a script ends after the last deadline that all
guards confirmed, that counts as a lost lease. Giving the guards the first lease at the gate would have been simpler, but a lone piece's tasks could then live for 34 s.

**Test.** `TestBridgeStopsAScriptWhoseGuardHasLostItsLease`, on real Slurm. Its first version failed in CI once `srun` was spared its SIGTERM. A shell runs no trap while it waits for a
command in the foreground, and with its guard paused that `srun` did not end. The script now waits with `wait`.
