# A cancelled task that was let in

**Found by** a tester (a model), on real processes.

**How it showed.** A task of a throttled array of workflows lost a machine. Its owner held, released and cancelled it. When the running task
ended, the parent's leader panicked, and so did every later one.

**Cause.** A cancelled job stays live while a lost attempt may be running. This one was outside the throttle and not held, so the lobby let it in, and
gave the parent a ticket for a workflow that it had archived. Each of the lobby's callers had its own test for finished jobs, and this one had none.

**Fix.** One function of the lobby returns the jobs that may be changed. Letting in, chores, dependencies and requeues all use it. A requeue of a held job
also assumed that the job was a task, and no longer does.

**Test.** `TestACancelledTaskThatMayStillRunIsNotLetIn`, on the parent and on a child. `TestACancelledTaskThatIsFencedOutsideTheThrottleIsNotLetIn` starts from the state itself. A site that the old program had left crashing started, and ran the last task.

**Cost.** None.
