# What a script inherits

## The problem

A script ran with umask 022 whatever its submitter's was, so someone who works under `umask 077` got results that all could
read. That was one known difference of several. To find the rest, one script printed its environment, umask, limits, signal
masks, groups, descriptors and `scontrol show job`, and then did the same in a task. It ran under Slurm 22.05 on loopback,
with whole nodes and four stand-in GPUs on each, as a plain job, with `--export=NONE` and as a hetjob. Slurm 24.11 was not
run: its manual and a recording of its `scontrol` stood in for it.

| | Slurm | Tutti before, from its code |
| --- | --- | --- |
| umask, and the output's mode, under `umask 077` | 0077, 600 | 0022, 644 |
| `ulimit -Sn 777` in the shell | 777 | the agent's |
| `CUDA_VISIBLE_DEVICES=7` in the shell | `0,1,2,3` | `7` |
| `HOSTNAME=login` in the shell | the node | `login` |
| a `TMPDIR` that cannot be made, or none | `/tmp` | unchanged |
| `--export=NONE` | the login environment, so `module` works | four variables, and `scontrol` lost the site |
| a hetjob's existing output | emptied | added to |
| `Command`, `NumTasks`, `CPUs/Task`, `TresPerNode` | there | missing |
| `scontrol show job` on the script's first line | running, with nodes | could be pending, with none |

A later try showed that Slurm takes `-o`, `-D` and `-J` from the last part of a command line, though not from a later part's
directives. Tutti had ignored both, with a warning.

Reading the code for these showed one more. Paths were joined by text, so `-o ../log` from a folder reached by a symbolic
link went to another place than the script's own `../log`. Paths with `..` are now left for the kernel.

## Where Tutti does not follow

- **Locked memory.** Slurm passes the login node's limit on, and its FAQ has an entry on the InfiniBand failures that follow.
  Jobs that work today would have begun to fail, so that one limit stays the agent's unless `--propagate` asks. The first idea
  was to pass on only limits that the user had lowered, known by soft being below hard. But `ulimit -n 512` sets both.
- **`SLURM_GPUS_ON_NODE`** is all of a whole node's GPUs in Slurm. The manual had promised the number that was asked for, and
  scripts size their runs by it, so it stays. The device lists name all the node's GPUs, as Slurm's do.
- **`SLURM_EXPORT_ENV=NONE`** makes Slurm's `srun` start tasks without even `PATH`. The probe's own task failed that way.
  The variable is set, and `srun` passes it over.
- **A hetjob has one time limit.** Under Slurm a group with `-t1` timed out while the script ran on. Tutti books all pieces for
  one length, so each gets the longest, with a warning. Limits by piece would have to reach the planner.

## Choices

**GPU lists are dropped on the node,** not at submission. That also covers jobs that are already queued, and programs that hand
the API their whole environment. The cost is that `--env CUDA_VISIBLE_DEVICES=0` no longer has an effect, as in Slurm.

**The limit on open files** cannot simply be read, because Go raises it as a program starts. The options were to ask a child
shell (a fork in every `sbatch`), to read the parent's (wrong after `exec`), or to make an exec fail, since Go puts the limit
back first. The last costs a few system calls. It leans on the runtime, so a test pins it.

**The login shell runs after the start is reported.** Before it, a profile that takes 4 s would miss a workflow's window on
every attempt. Running the script from within the login shell was also weighed: the profile's `cd`, umask and chatter would
then reach the job, which in Slurm they do not.

**A script waits for the news of its own start** in `scontrol` and `squeue`. Holding the script until the scheduler knows
would have put a round trip into every start for the sake of a few.
