# Q23: tasks lost their grace or their warning

**Found by** a tester, which is a model.

**How it showed.** Tasks that needed 10 s of a 40 s grace were killed after 5 s: when their `srun` was killed, when their agent was restarting, and when their partner in a world was stopped first. A piece that waited for its service never got its warning.

**Cause.** A supervisor allowed the long grace only if its own node's watchdog already knew of a stop. A world's pieces had different turns. The warning went to the launcher, which is spared.

**Fix.** A supervisor gives the grace that came with the launch, whatever stops the step, and `srun` waits that long. A world's pieces share one turn. A warning waits until the script has begun.

**Test.** `TestATaskHasItsJobsGraceWhenItsCallerGoes`, `TestThePiecesOfAWorldStopInOneTurn` and `TestAWarningThatFallsDueInAScriptsWaitComesOnceItHasBegun`.

**What it costs, and what stays.** In a job with a long grace, a failed step whose other tasks ignore SIGTERM takes that long to end. What a finished step leaves behind still has 5 s.
