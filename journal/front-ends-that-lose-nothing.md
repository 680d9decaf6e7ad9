# Settings, files and figures that were lost in silence

Models found each of these on real processes. None gave a warning.

| What was lost | Now | Turned down |
| --- | --- | --- |
| An alternative with its own script lost its piece's folder, output, variables and signal | It keeps those that it does not give, also from `#SBATCH` lines | Merging in the scheduler. In the API an empty field has a meaning, and queued jobs would change |
| `tutti submit -o run-%j.log` gave all jobs one file | A name with the job's id, or a field that begins no word, is a pattern | Patterns for every name, which would drop backslashes and make a misspelt folder. For every name with `%`, which made `100oise.log` of `10%noise.log` |
| Het groups emptied each other's `%j` | It is the group's id, as in `SLURM_JOB_ID_HET_GROUP_1` | Adding to one file, which a script that reads each group's would not find |
| A workflow's scripts emptied each other's `%j` | A step adds to a file with the job's id, unless told to truncate | A suffix for the piece. Both scripts have one `SLURM_JOB_ID`, by which they look for the file |
| `srun -c2` started one task on each node | It fills the nodes | Filling in a job with its own `-c`. On shared nodes Slurm starts one task there, so scripts would run many copies. It warns |
| `AllocTRES` had the GPUs asked for, and old jobs had today's CPUs | Each run saves both counts. With none saved, CPUs are left empty | |
| `sacct -D` lost runs to other events | A full history drops those first, and `sacct` warns of missing runs | A row for each attempt. The last 12 runs, or a workflow's 28, now fit without one |

A step's file with no id in its name is still emptied, as two Slurm jobs in one folder would do.

## Limits outside Tutti

| Limit | Now | Its expected failure |
| --- | --- | --- |
| [MPICH behind `env -i`](bugs/bug-020-worlds-of-one.md) | `srun` warns if no task joined, and an argument is linked with MPI. It misses a program that only the wrapper names, and warns needlessly of `srun cp model /tmp` | Tests the warning |
| [A second MPICH program](bugs/bug-183-second-mpich-program.md) | `srun` names the cause | Tests that |
| [Address space](bugs/bug-089-srun-waits-for-nothing.md) | Go reserves it before any of our code runs | Tests that the failure is loud, and that the manual's way works |
| [A taken port](bugs/bug-028-port-taken.md) | Unchanged | Removed. It demanded that nobody can bind the port, and the script must |
| [MPICH 4.0.2's hang](bugs/bug-046-mpich-hangs-in-finalize.md) | Unchanged. Nothing tells its barrier from a slow rank's | Removed. It tested MPICH, by chance, and would fail the build with a mended one |
