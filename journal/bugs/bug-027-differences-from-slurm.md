# Known differences from Slurm

**Found by** comparisons with the real Slurm, by models: see [scripts](../slurm-scripts.md) and [assumptions](../library-assumptions.md).

| Difference | Now |
| --- | --- |
| `DerivedExitCode` was the script's, where Slurm's is the highest of the steps' | Empty, like the other things that Tutti does not record |
| 11 mixes with a range of nodes took the least | They have taken as many as are free since jobs got choices |
| 12 mixes with `--ntasks-per-socket` | Unchanged. A site describes no sockets, and a warning says so |
| `--cpus-per-gpu` is a least value, where Slurm also caps at it | Unchanged. A job has whole nodes, so it gets no fewer CPUs |
| 215 mixes that Slurm refuses are accepted | Still accepted, since scripts run with them today, but no number is overruled in silence: see below |
| `sacct` shows an ended piece of a live workflow as `COMPLETING` | Unchanged, and in the manual. The workflow may yet fail or run again, so a final state could be wrong, and `RUNNING` is |

A reading of the manual pages of Slurm 22.05 against each command's options and variables found more. Most are under [`scancel`](bug-077-scancel-ends-jobs-not-named.md) and
[settings](bug-084-settings-of-slurms-commands.md). Beside those, `squeue -n` now ignores case, which `scancel -n` does not, and `sbatch` follows `SLURM_EXIT_ERROR`.

## The mixes

The first mixes were not kept, so we drew 2,700 more, of 16 options, and put each to `sbatch --test-only` of Slurm 22.05 on 16 nodes of 16 CPUs and 4 GPUs. Those that only Tutti took are of these kinds:

| Slurm refuses | Tutti |
| --- | --- |
| `--gpus`, `--gres` or `--gpus-per-node` that disagree with each other, or with the tasks' GPUs | takes the larger, and now warns of the one that is overruled |
| `--ntasks-per-gpu` with `--ntasks-per-node` | **misread it**: eight tasks on each node shared one GPU. The GPUs now follow from the tasks. If they are given too, a warning says how many tasks there are |
| `--mem-per-gpu` with no GPUs | dropped it, and `--cpus-per-gpu` too. It now warns |
| `--gpus-per-task` or `--ntasks-per-gpu` with no number of tasks; `--cpus-per-gpu` with `-c`; tasks that fill no whole number of GPUs | meets every number as it stands |
| `--exclusive` with memory for each CPU or GPU, which it counts for all that the node has; other shapes for which it finds no nodes | meets every number, for the job's own tasks |

Where both took a mix and the nodes differed, the numbers disagreed, or Tutti took more of a range, or it used more nodes to give each task all that it asked for.
We also compared 109 single values, such as times, sizes and arrays. None that both take is read differently.

## The other commands

Every option in the manual pages of the other seven commands was checked against the option that its name or letter reaches here. None reaches another. Four were misread, and now follow Slurm:
`sacct -a` after `-u`, and `-L` after `-M` or under `SLURM_CLUSTERS`, did not lift the filter, `-A Physics` matched no job of `physics`, and `squeue -w localhost` matched none.
Slurm ran without its accounting database, so for `sacct` we compared only how it reads its options, and `sshare` and `sacctmgr` only with their manual pages.

**Tests.** `TestSmallThingsAreAsInSlurm`, `TestNoNumberIsOverruledInSilence` and `TestFiltersAreReadAsInSlurm`.

**Cost.** A tool that read the script's exit code from `DerivedExitCode` must read `ExitCode`.
