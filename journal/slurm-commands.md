# Answering as Slurm's commands

## The problem

Workflow tools read Slurm's output with a split and a regular expression, and act on what is not there. Parsl marks a
job that a successful listing lacks as completed. So a format that is nearly right gives wrong results, not errors.

We took the formats from recorded runs of Slurm 24.11, from a Slurm 22.05 controller on loopback, from the manual, and from
the field table in `sacct`'s source. We ran no accounting database, so `sacct`, `sacctmgr` and `sshare` were never compared
with live output. The tools' calls came from their sources.

## Where we left Slurm on purpose

| Slurm | Here | Why |
| --- | --- | --- |
| `squeue -O foo` complains, and exits 0 | exits 1 | A tool would parse the other columns as if all were there. |
| `-O` fills 20 places, with no gap after | 19 and a space | `40001001_[0-99:2,150%3]` would run into `PD`, and PSI/J asserts three columns. |
| an id is cut to its column | it overflows | A part of `17001_123` names another task. |
| a name is printed as it is | separators in it become `_` | A job named `x CD` would end another tool's wait. |
| finished jobs stay for 300 s | an hour | One cluster's outage fails every listing while the other clusters' jobs go on ending. |
| `-E now` is the client's now | it is unbounded | If the site's clock is ahead, a job just submitted would be absent. |

`squeue -p` first refused a name that is no cluster. Then `sbatch` came to accept `batch` and `gpu`, without storing
them. Nextflow lists the partition that it submitted to, so a refusal would have failed every poll, and an empty list every
job. Listings now ignore such a filter and warn. `scancel` still refuses it, since there too much is the harm.

We first printed `sbatch`'s warnings after the id, to keep digits away from Dask. That was the wrong way round: Dask
reads only standard output, and a tool that merges the streams and takes the last word would have read a warning.

## A submission with no answer

The client repeats a submission with one key, but a command has to end: Parsl kills it at 10 s. `sbatch` has no option
for a key, so a second call would have been a second job.

| Option | Verdict |
| --- | --- |
| Wait until the answer is known | The tool kills the command, and nothing has been gained. |
| Derive the key from the submission | Two equal submissions are meant to make two jobs. |
| Leave the key in a file, only when the outcome is unknown | Chosen. A usual submission pays for a digest and one failed `open`. |

Only the last was built. The digest covers the environment, since `N=2 sbatch job.sh` must not get the job of
`N=1 sbatch job.sh`. It does not help a tool that writes a new job name for each try, as Parsl does: there the first job
runs unclaimed, as it would under Slurm. Nor does it help after SIGKILL.

## Speed

Tutti had Harrowgate with 41,000 jobs and three replicas. Slurm 22.05 had 10,000 emulated nodes and 40,000 queued jobs,
with backfill off and no database. They took turns on one 32-core machine with a load average of 35. Times are medians
of 3 to 11 runs, in ms.

| Command | Tutti | Slurm |
| --- | --- | --- |
| `squeue` | 97 | 355 |
| `squeue --start` | 98 | 375 |
| `squeue -h -o '%i %t' -t all` | 94 | 307 |
| `squeue -u` | 22 | 17 |
| `squeue -j` | 13 | 7 |
| `sinfo` | 29 | 48 |
| `sinfo -N` | 40 | 945 |
| `sbatch` | 15 | 7 |
| `scancel` | 14 | 5 |
| Open OnDemand's 49 fields, as a user | 369 | 763 |
| the same, as an admin | 2,853 | 763 |
| `scontrol show job`, every job | 3,047 | 1,055 |

The small commands are slower than Slurm's because `tutti version` alone takes 8 ms; see
[command-line speed](command-line-speed.md).

The worst gap was Open OnDemand's listing. Its memory, GPU and folder columns are not in a summary, so each row took a
`Get`: 2,540 ms in all, measured as an admin. A listing can now carry each job's piece, which the scheduler has in memory.
That left one call for each job whose folder the caller may see, which for an admin was still every job. Folders are
stored with scripts, on disk, and we did not want a listing to read those on the scheduler's one thread. A later call
[removed those too](command-line-speed.md#folders-in-a-long-listing).

We guessed that `sinfo` spent its time building a key for each of 10,000 nodes. Building one for each set of nodes
changed nothing that we could measure: 29 ms before, at a load of 20, and 29 ms after, at 35.
