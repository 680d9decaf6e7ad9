# A cluster's replica crashed under load, once

The cause is not known. At 13415af9, one of three runs of `tutti bench` ended with `basalt-replica-1 ended (exit status 2): panic: runtime error: index out of range [0] with length 0`.
The audit of that run passed. The command had removed the run's folder, so the stack was lost.

The site was Harrowgate with `slices = 4` on every kind and `horizon = "5s"`. The trace was from `tutti gen --compress 60 --backlog-users 40 --duration 10s --workflows 400/s`, with 160,000 jobs queued.
The machine was short of CPU. That run alone of the three lost a promised start to a priority, which points to the planner's obstacles. Nothing shows whether slices matter, or only the size.

One suspect has been guarded: a quote for a move that comes back from the background read its hold's first span, and a hold that has been lifted meanwhile has none. That is a guess.
One more run on real processes and three in the simulator, all without the guard, did not crash. No test repeats it yet.
