# A task had two graces

**Fixed** as [E73](bug-E73-two-graces.md). In one run of `check run --plan any --seed 921`, a hetjob's task ignored SIGTERM and outlived its script by 10 s, where the check allows 7. We first blamed a power cut, but that was on another agent.

| Seconds after the script's end | What the record has |
| --- | --- |
| 0.73 | The task, on the other cluster, gets SIGTERM |
| 4.83 | A cut of that cluster's schedulers heals, so its piece can be told to stop |
| 10.03 | The task's last note |
| 10.12 | The job ends |

**Cause,** by those times and the code. A supervisor kills its tasks after 5 s, unless their job is being stopped by then. It then leaves them to the job's own grace, which began later. The node stays the job's throughout.

A fix would spare them only if the job asked for a longer grace, which the supervisor is not told. A mistake there would cut a checkpoint short. No test shows this yet.
