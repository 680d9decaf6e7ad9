# Known differences from Slurm

**Found by** comparisons with the real Slurm, by models: see [scripts](slurm-scripts.md) and [assumptions](library-assumptions.md).

| Difference | Now |
| --- | --- |
| `DerivedExitCode` was the script's, where Slurm's is the highest of the steps' | Empty, like the other things that Tutti does not record |
| 11 mixes with a range of nodes took the least | They have taken as many as are free since jobs got choices |
| 12 mixes with `--ntasks-per-socket` | Unchanged. A site describes no sockets, and a warning says so |
| `--cpus-per-gpu` is a least value, where Slurm also caps at it | Unchanged. A job has whole nodes, so it gets no fewer CPUs |
| 215 mixes that Slurm refuses are accepted | Unchanged, and not gone through. Refusing them would break scripts that run today |
| `sacct` shows an ended piece of a live workflow as `COMPLETING` | Unchanged, and in the manual. The workflow may yet fail or run again, so a final state could be wrong, and `RUNNING` is |

A reading of the manual pages of Slurm 22.05 against each command's options and variables found more. Most are under [`scancel`](bug-077-scancel-ends-jobs-not-named.md) and
[settings](bug-084-settings-of-slurms-commands.md). Beside those, `squeue -n` now ignores case, which `scancel -n` does not, and `sbatch` follows `SLURM_EXIT_ERROR`.

**Test.** `TestSmallThingsAreAsInSlurm`.

**Cost.** A tool that read the script's exit code from `DerivedExitCode` must read `ExitCode`.
