# Tasks on Slurm had no grace, and a slow epilog showed `unknown`

**Found by** a tester, which was a model, on real Slurm. At a cancel or a limit, tasks that save their work on SIGTERM got only SIGKILL.

**Cause.** The watchdog sends SIGTERM to all of a script's processes, and Slurm's `srun` answers that by killing its tasks at once.

**Fix.** In a Slurm job the watchdog spares `srun`. The pilot has the guards send the tasks their SIGTERM as soon as the script has had its own, unless Slurm has just done so. `srun` then ends with its tasks, or is
killed with the rest after the grace.

**The `unknown`** came from waiting 5 s for Slurm's verdict after the pilot had left. A script's own failure is now [settled at once](bug-068-scancel-runs-workflow-again.md).

**Tests.** `TestBridgeGivesTasksTheirGraceAndTheOwnersTMPDIR` on real Slurm, and `TestScriptsOwnFailureIsSettledAtOnce`.
