# Pieces stop in the reverse of their needs

This closes G3.

**The problem.** A model tester showed it on real processes. A model took 2 s of its 20 s of grace to send its state to its store. The store had had SIGTERM in the same moment, so the next run began from nothing. Only a completion stopped services last.

**The decision.** A release still begins every piece's grace at once, and each watchdog kills at the same time as before. Only the SIGTERM of a piece that others need is put off. The parent lifts that with the cue that already
stopped services after a completion, by the one order in `jobspec.StopOrder`. If no cue comes, the watchdog sends the SIGTERM by itself shortly before the kill. A pilot and a partner's node run the same watchdog, so this is one rule for all.

| Option | Longest stop, with a chain of d pieces | Why not |
| --- | --- | --- |
| The parent releases the pieces one after another | d graces | No scheduler takes part at a limit, and a cluster preempts without the parent. So it covers only two of the four stops |
| Each piece has a whole grace, in turn | d graces | It loses no time that any piece had. But `max_grace`, the plan, an urgent start and promise 1 all count on one grace |
| One grace, and 5 s more for services | a grace and 5 s | The same bounds would each need an exception |
| One grace, with no SIGTERM until the cue | one grace | A model that ignores SIGTERM, or a parent that is down, would have its service killed unwarned. Today it is warned |
| **One grace, of which the last quarter or 5 s is the service's** | one grace | Chosen |

None of the others was built. **The price** is that a model and a service which each took most of the grace, side by side, now need a longer one. The changelog says so.

**Who waits for whom.** We first had each piece wait for all that need it, and each service for every ordinary piece. A service that needs an ordinary piece then makes a circle. So an ordinary piece waits only for ordinary pieces, as it does at a completion.

**What else had to change.**

- A cancelled workflow leaves the parent's memory at once. Its order and its ended pieces are kept in the row that it has until it is gone.
- Word of a model's end could overtake its bytes in a tunnel. A stopped script's end now waits for them, as a completed one's did, but only within its grace.
- The test of that still failed. A tunnel opens at its first connection, and the parent refused that for a cancelled workflow, which we had not foreseen. It now admits calls until the workflow has gone.
- On Slurm the first test showed the service's script stopping last and its step first, since the guards followed the verdict and not the signal.

**What is left as it was.** Nothing waits after a failure or a loss, where the grace is at most 5 s and nothing sound is left to save. Nor can it when Slurm ends a job and signals it. Runs without scripts have no signal to put off.

**Tests.** `TestPiecesStopInTheReverseOfTheirNeeds`, its twin on Slurm, `TestAFarServiceIsStoppedOnlyOnceItHasACheckpoint` and `TestAServiceIsCuedOnlyOnceItsModelHasStopped`. The explorer's scripts send checkpoints, and its audit demands them.
