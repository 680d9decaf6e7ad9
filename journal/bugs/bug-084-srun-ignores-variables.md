# 84, for `srun`: settings were ignored without a word

**Found by** a model that ran users' tools against Slurm's commands.

**How it showed.** With `SLURM_KILL_BAD_EXIT=1`, a step outlived its failed task. With `SLURM_HOSTFILE`, ranks ran on a node that the file left out.

**Cause.** `srun` read four of Slurm's input variables, each by code of its own.

**Fix.** One table maps a variable to its option, which is then honoured, warned of or refused just as on the command line. We went through the
options and variables in Slurm 22.05's manual page, and the names in its binaries, which also have `SLURM_HOSTFILE`. That one
means `--distribution=arbitrary`, and is refused as that is. Four options that were passed over, though they change something, now get a
warning: `--whole`, `--no-kill`, `--propagate` with a list, and `Pack`. `ALL` and `NONE` for a file may be in any case.

`SLURM_EXPORT_ENV`, `SLURM_UMASK`, `SLURM_OVERCOMMIT` and the job's GPU and memory variables stay unread, since Tutti sets them itself.

**Test.** `TestSrunHeedsOrRefusesSlurmsVariables`.

**Cost.** A script that exports one of the refused variables now fails at `srun`, where it ran without what it had asked for.
