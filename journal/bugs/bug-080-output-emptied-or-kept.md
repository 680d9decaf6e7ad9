# 80: output was emptied despite append, or kept though stale

**Found by** two models, which tested the nodes and the clients.

| how it showed | cause | fix |
| --- | --- | --- |
| With `#SBATCH --open-mode=append`, `srun -o FILE` erased earlier results. | Nothing told the step. | The script gets `SLURM_OPEN_MODE`, as in Slurm, and `srun` and `tutti run` read it. |
| A job with a range or a list kept the old file's contents, and had a piece's default name. | "Has a lease" stood for "has several pieces". The parent runs such jobs too. | It counts the pieces. |

**Tests.** `TestAJobsOpenModeReachesItsSteps`, `TestAJobWithAChoiceHasTheOutputOfAnOrdinaryOne`.

**Cost.** Any job of one piece that the parent runs, a booked one too, now writes to `tutti-JOB.out` and empties it in its first run.
