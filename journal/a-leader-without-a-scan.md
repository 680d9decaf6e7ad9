# A bridge's new leader, before its first scan

A model tester ran sites with plain Slurm accounts under load and faults, and found two bugs there.

## The panic

A rolling restart took down two replicas of three. A workflow had two pieces on one cluster: one had left its gate, and the other was queued.
To decide when to submit the first again, the new leader asked when the second was expected. That read the last scan of Slurm, and a new leader has none.

| Option | Result |
| --- | --- |
| Take no step for a waiting part until the first scan | Not built. A pilot could then not be sent away from its gate while the login node is down, which is when there is no scan. |
| Expect nothing of a piece until there is a scan | Chosen. The first scan wakes every hold, so nothing is delayed past it. |

`claimPilots` read the scan too, before it had checked that there was one. It now checks first. We did not show that this could panic.

The explorer had missed the case. Our first test missed it too: with only those two pieces, the one that had left was already back in the queue at the moment that we chose.
A third piece on a full cluster kept it out, and the test then panicked.

## Pilots that cannot reach the bridge

The manual said that `tutti show` names this fault. The tester saw that in 2 of 1,920 looks, since the reason was shown only between one pilot and the next, which is one step.
The reason now stays until a pilot has come to its gate.

The pilots are still submitted again at once, without end (T62-1). The bridge counts this trouble as passing, like a preemption.
Its only other choice is to wait a quarter of the time that the workflow has queued, which would cost hours after one brief cut. A right fix needs a saved count of tries.
