# T51-5: a second SIGTERM when all of a piece's Slurm nodes were set down

**Found by** a tester, which is a model, in 3 runs of 25.

**Cause.** Slurm keeps a job `COMPLETING` only for nodes that are up. With all of them down it is over at once, while Slurm's signal is still on its way. The bridge saw the verdict, and had the pilot stop the piece.
A program that logged each signal's sender showed this: the watchdog or a guard came first, and `slurmstepd` 0.02 to 1.1 s later.

**Fix.** The rule that Tutti signals nothing which Slurm has, or is about to, now holds in three more places.

- The bridge passes on no stop until 2 s after it has seen that Slurm has ended the job. By then the pilot has had Slurm's signal, and needs none.
- A guard that has had a SIGTERM of its own skips the pilot's order and its list of earlier steps, unless the pilot has since told it that the job runs on.
- A pilot that hears of another node's signal waits for its own if a node is down, as it did for a `scancel`.

| Each `slurmd` is paused for 1.3 s as the nodes are set down | Runs with a second SIGTERM |
| --- | --- |
| Before | 4 of 4 |
| After | 0 of 4 |

With no pause, no run had one either before or after, in 6 or more of each.

**Cost.** If Slurm's signal never comes, the piece is stopped 2 s later. A `slurmd` that is later than that still gives a second, which is T38-1.

**Not built.** The pilot could ask Slurm before each stop. That costs a call for every cancel, and 3 s whenever the controller is away. The bridge already knows.

**Tests.** `TestAJobThatSlurmCallsOverAtOnceIsLeftToItsSignalForAMoment`, `TestAGuardSignalsNoTaskThatSlurmHasSignalled` and `TestAPilotAwaitsSlurmsOwnSignalOnceAnotherNodeHasHadIt`.
