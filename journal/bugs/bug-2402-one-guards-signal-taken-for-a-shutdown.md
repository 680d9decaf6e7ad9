# One guard's signal was taken for a shutdown

`TestBridgeLearnsOfAKilledBatchScriptThatSlurmHasForgotten` failed once in CI. After `scancel --batch`, the workflow was requeued because "its node ash2 was shut down". It should have been held.

Slurm sends SIGTERM to every guard of a job that it ends, and a machine that shuts down sends it only to its own. So the pilot read a signal at one other node alone as a shutdown.
But the pilot had seen its shell die, and had ordered the sweep. A guard that has swept no longer reports a signal. If the first node's was quicker than the second's, only the second spoke.
That order of events is inferred from the code and the message: the run kept no logs.

The pilot asks Slurm about the job after any such signal anyway. If the answer is that the job has ended, the loss is now left for Slurm's record to explain. Where Slurm has forgotten
that record too, a real shutdown that an admin followed at once with `scontrol update state=down` holds the job, which is the safe error.

Having swept guards report their signals was the other choice. It only narrows the race, since the pilot decides as soon as all have swept.

A second reading agreed with that order: Slurm signals the guards only after it has ended the job, and the question begins after the signal. But it may get no answer, on a busy machine or
once the job is forgotten, and the signal was then still read as a shutdown. A pilot whose batch script has died now takes the job as ended without being told.
