# How a script finds `srun`

## The problem

`srun` was only a link that the user had to put on `PATH`. So a Slurm script failed when it was given to `tutti submit`, to
`sbatch` by its full path, or with `--export=NONE`. On a machine that also had Slurm's clients it was worse: their `srun` ran,
with Tutti's `SLURM_JOB_ID`. Trying scripts in the style of university sites found one more case. With `#!/bin/bash -l`,
Debian's profile set `PATH` afresh, although the links had been first on it.

## The options

Only the last was built. The others were dropped by reasoning, and there are no figures for them.

| Option | Why not |
| --- | --- |
| `sbatch` puts its own folder on `PATH` | `tutti submit` and the API have no such folder, and a login node's need not exist on the nodes. |
| Links among the script's temporary files | This was the first plan. But `PATH` travels to tasks on other nodes, and to jobs that the script submits. There the folder does not exist, so anyone could make it in `/tmp` and have their programs run as the owner. |
| Links in the owner's home | Nodes with the program at different paths would fight over them. |
| An exported shell function | It serves bash alone, `mpirun` would not see it, and after `srun ... &` a signal to `$!` would reach a subshell. |
| Each agent keeps links in the site's folder | Chosen. Only whoever runs the agent can write there, and the path is the same on every node. |

A script without `#SBATCH` lines gets only `srun`, so one that hands work to a real Slurm's `sbatch` still can. It cannot be
left without `srun`, since `mpirun` calls that once it sees `SLURM_JOB_ID`.

For a login shell, `BASH_ENV` names a file that puts the folder back. Bash reads it after the profile, and it then reads the
user's own `BASH_ENV`, if there was one.

## What is left

The folder that `tutti up` makes is closed to other accounts, so their scripts on such a site need links of their own. A login
shell other than bash, or a script that sets `PATH` itself, loses the folder too.
