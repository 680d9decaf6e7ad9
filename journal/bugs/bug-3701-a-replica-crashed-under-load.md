# A cluster's replica crashed under load, once

At 13415af9, one of three runs of `tutti bench` ended with `basalt-replica-1 ended (exit status 2): panic: runtime error: index out of range [0] with length 0`.
The audit of that run passed. The command had removed the run's folder, so the stack was lost.

The site was Harrowgate with `slices = 4` on every kind and `horizon = "5s"`. The trace was from `tutti gen --compress 60 --backlog-users 40 --duration 10s --workflows 400/s`, with 160,000 jobs queued.
The machine was short of CPU. That run alone of the three lost a promised start to a priority, which points to the planner's obstacles. Nothing shows whether slices matter, or only the size.

One suspect has been guarded: a quote for a move that comes back from the background read its hold's first span, and a hold that has been lifted meanwhile has none.
One more run on real processes and three in the simulator, all without the guard, did not crash. A test of the planner now retires a hold while its quote is in the background. Without the guard it panics with the same words.

## A likelier cause

A second reader went through the planner's uses of a hold's first span, and found another. A long pass goes on from a copy of the queue, in which a part may have started since. If that start was then
lost, or was in doubt, while it still had nodes, `freedFor` read the retired hold's first span. `TestALongPassMeetsAHoldThatHasStartedAndBeenLostSince` panicked with the same words, and that is fixed.
It needs a long queue, and no slices.

The same load was then run on three or four busy cores, with both places counted.

| Place | Runs | Times that it met a retired hold |
| --- | --- | --- |
| the quote from the background | 10 | 0 |
| the long pass | 3 | 2, 1 and 2 |

None of those five had also lost its start, so the crash itself has not been seen again.
