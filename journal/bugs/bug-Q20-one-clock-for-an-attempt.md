# Q20: a job timed out for time that one of its nodes was frozen, and another was never thawed

**Found by** a tester, which is a model.

**How it showed.** A job that needed 25 s of its 45 s was `timeout` after one of its two machines had been frozen, even when its script exited with 0. A job with `on_node_loss` stayed frozen and `running` for 1,000 s.

**Cause.** Short fences freeze a job's machines one by one, and each counted only its own frozen time. A script is thawed after its other nodes, and that was weighed only when a share reported. A share that was given up reports nothing.

**Fix.** `byOneClock` turns a timeout into a loss if it came before the limit plus the longest freeze of any share. Only frozen time from before the timeout counts. `progress`, which follows every change to a run, weighs the thaw again.

**What went wrong on the way.** We first meant to keep, for each share, the time that it had got back. The run's own clock needs one new fact, which is when the freeze began. The tests' stand-in for a watchdog could not be frozen: it set a timer for the end of time, which overflowed, and the test hung.

**Test.** `TestAJobHasNotTimedOutForTheTimeThatAnyOfItsNodesWasFrozen` and `TestAFrozenScriptIsThawedOnceTheNodeThatItWaitsForHasLeft`.

**What it costs, and what stays.** Such a job runs again, and is not given the time in its first run. That would need the script's watchdog to be told of the others' freezes. With `no_requeue` it fails, which is E12.
