# 5004: a piece that Slurm has preempted can be taken as completed

**Found by.** A full run of the checks, on busy cores.

**How it showed.** `TestBridgeCompletesNoPieceThatHidesAPreemptionWithNoGrace` failed in 4 of about 120 runs on crowded cores, and in 2 of about 60 at 1eb30806.

**Cause.** When a script exits with 0, its pilot runs `squeue` to learn whether Slurm has ended the job. Slurm's SIGTERM to the job's processes can kill that `squeue`, and no answer is read as no preemption. A log of the pilots showed `signal: terminated` in each of four failures. I had first suspected the new path for stops on Slurm, and then a slow controller.

**Fix.** A command that only asks, and that dies of a signal, is run again. A guard's `scontrol listpids` and a pilot's `scontrol ping` had the same fault, and a receipt's `sbatch` that was killed passed for a refusal.

A controller that took over 3 s gave the same wrong verdict. If the job has had a SIGTERM, the pilot now asks for 20 s.

**Tests.** `TestAnExitAfterASignalWaitsForASlowController` and `TestAQuestionThatSlurmsSignalKillsIsAskedAgain`.
