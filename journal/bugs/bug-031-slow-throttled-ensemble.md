# A throttled array of workflows had not finished in time

**Found by** the check from outside, in one of three runs of `check run --plan any --seed 921`. Models wrote and ran it. The record was not kept.

**Cause.** Not known. Three faults that have since been fixed could each make such an array slow: [a joint start lost at a change](bug-097-joint-start-lost-at-a-change.md),
[a line of parts that idled a cluster](bug-130-waiting-parts-idle-a-cluster.md), and [a part that rested at its joint start](bug-171-resting-at-its-joint-start.md). That is a guess.

**What we ran.** The same seed once more, with those fixes. All 1,868 jobs finished. The run failed another rule: 30 of 20,332 answers took over 2 s. It had four cores of a
busy machine where the check needs eight, which we take to be why, and did not prove.

**Fix and test.** None of its own.

**Run again,** after [whole changes](../whole-changes.md), on three cores. All 2,150 jobs finished, and the throttle held in 324 checks. The cause stays unknown.

**Five more runs** of that seed finished all their 9,651 jobs, and the throttle held in 1,247 checks. That makes seven in a row, which a fault of one run in three would allow 6 times in 100.
None of the five passed as a whole. They had four cores of an overloaded machine, where the check needs eight idle ones. All had slow or missing answers, two showed a job as `unknown` with no fault, and in one a task outlived its script by 10 s.
We put the first two down to the lack of CPU, and have not shown that. The task [had two graces](bug-4901-a-task-had-two-graces.md).
