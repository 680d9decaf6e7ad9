# A script that completed within a preemption's grace ran again

**Found by** a tester, which is a model, on real Slurm, in reading [the fix](bug-742-preemption-with-grace.md) that caused it. No signal had reached it, since it had no step running.

**Cause.** Any end after the notice counted as the site's doing. We had written that down as a cost, though it broke the promise that completed work does not run again.

**Fix.** After the notice, a failure counts as a loss, and an exit with 0 stands. We first counted one within 5 s of the signal too, which [was the same mistake](bug-914-completed-just-after-a-notice.md).

**Turned down.** A guard could say whether its node had tasks, but they die of the signal that wakes it, so the answer is a race.

**Test.** `TestBridgeRunsAgainAPieceThatIsPreemptedWithSomeGrace`, "it finishes in its own".
