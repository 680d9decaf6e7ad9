# Searching for a receipt

**The problem.** A completed job on a silent machine runs again unless its receipt is found. There were four ways to look, which waited 0.5, 3, 15 and 16 s. Each took silence or an error for "none".
Model testers showed three reruns of jobs whose receipts could be read ([Q19](bugs/bug-Q19-could-not-tell-was-taken-for-no.md)).

**What we chose.** One search, in `fleet/search.go`, for a silent machine, a dead one, and a loss that an agent infers.

- A look says found, none, no such folder, or nothing. Only a machine that has read the script's own folder may say none. The launcher reports that folder's inode and time of birth, since a machine that lacks a mount may have an empty folder of that name.
- A look counts only if it was asked after the script had surely stopped.
- Five machines are asked, and two more for each that lacks the folder. They alternate between the silent one's neighbours, which have its mounts, and distant ones, which do not share its fault.
- After 30 s with no answer the run is *untold*, which already held jobs on Slurm. The search goes on, and an answer of none releases the job.

| option | why not |
| --- | --- |
| Ask every machine at once | A rack of 500 jobs that dies would start millions of processes. |
| Have the next attempt's launcher look | By then the workflow's other pieces have started again. |
| Keep the fence until somebody can tell | The owner could not release the job, and would not be told why it waits. |
| Hold a job if all machines lack its folder | Every job in a node's own scratch would be held at each failure. The contract says that such a job runs again. It is now held only if the folder [may be shared](bugs/bug-E1-no-machine-in-touch-mounts-it.md). |

**What it costs.** A job whose whole cluster is silent is held, and takes its alternative only when it is released. [T28-7](bugs/bug-T28-7-workflow-skips-the-receipt.md) had traded the other way.
A job in a folder that no other machine has costs a look on up to 1,024 machines. In the usual case the fence is lifted 0.5 s and one look after it has passed.

**The audit** blamed any scheduler that lifted its own hold from a job that had run. It now allows that if the job may be requeued, had a silent machine, and has completed no attempt.

**A wrong guess.** We expected the late search, which kept returning machines from work, to be needed still. A held job cannot start on them, so it went.

**A bug that this caused.** A look counted only a receipt with the share's own id inside, and a pilot's has another. So a completed workflow on Slurm ran again. An existing test on real Slurm showed it before the release.
