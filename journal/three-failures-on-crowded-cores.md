# Three failures of the check on crowded cores

`check run`, plan `machines` with seed 7, failed at aa21cca0 on four cores under a load of 100 to 175. Most failures were slow answers. Three were not plainly that, and we read the record for them. The run had made no fault.

| Failure | What the record shows |
| --- | --- |
| A task was alive 7.5 s after its script | It ignored SIGTERM, and SIGKILL came 6.9 s later. Of 112 such processes in this run and one of plan `any`, no other lasted over 5.05 s. It missed no beat, so it had CPU. |
| A charge of 12.4 for at least 12.5 | The same job. A grace is charged for at most 5 s, and the judge counts the task's whole life. The charge was right, given a kill in time. |
| T was not kept | The promise was saved 0.6 s after its T, and its owner cancelled at T + 2.0 s, before the start had been ordered. Answers were then taking 1 to 5 s. |

**The late kill** is most likely [a sweep of every process](bugs/bug-573-ends-on-a-crowded-machine.md), which was fixed just after that run. A watchdog then began one if 50 ms had passed since it set about killing, even before its first signal.
With twelve agents and 40 busy loops on one core, that build killed one task of 36 after 6.7 s, and the present one none late. One in 36 is weak evidence, and the record has no trace of the watchdog. The same trial showed [another bug](bugs/bug-1161-late-sigterm-on-a-crowded-machine.md).

**The missed T** broke no promise that we can show. A start may come up to 5 s after T, nothing ran, and the job was cancelled as asked. The judge allows for a cancel only up to 1 s after T, which is stricter than the promise.
We left it so: it fails only when a start is already slow.

## The same plan and seed at 0065e037

On three cores it failed again, mostly on slow answers and late starts. No task was killed late, no charge was too low, and the rules for silent machines held. No job was held in doubt, so the check's release of those did not run.

Two other rules failed once each. A hetjob was charged 19.3 for at most 17.3: its other piece was told 2.4 s after the script's end, and the manual charges for up to 5 s of that.
A workflow ran again after both scripts had exited with 0. They had started 2 s late and the joint start was never noted, so one of its nine nodes probably missed the deadline. That is inferred.
