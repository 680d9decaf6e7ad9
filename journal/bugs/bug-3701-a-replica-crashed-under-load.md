# A cluster's replica crashed under load, once

At 13415af9, one of three runs of `tutti bench` ended with `basalt-replica-1 ended (exit status 2): panic: runtime error: index out of range [0] with length 0`.
The audit of that run passed. The command had removed the run's folder, so the stack was lost.

The site was Harrowgate with `slices = 4` on every kind and `horizon = "5s"`. The trace was from `tutti gen --compress 60 --backlog-users 40 --duration 10s --workflows 400/s`, with 160,000 jobs queued.
The machine was short of CPU. That run alone of the three lost a promised start to a priority, which points to the planner's obstacles. Nothing shows whether slices matter, or only the size.

One suspect has been guarded: a quote for a move that comes back from the background read its hold's first span, and a hold that has been lifted meanwhile has none.
One more run on real processes and three in the simulator, all without the guard, did not crash. A test of the planner now retires a hold while its quote is in the background. Without the guard it panics with the same words. With the stack lost, that makes this the likely cause, and not a proven one.
