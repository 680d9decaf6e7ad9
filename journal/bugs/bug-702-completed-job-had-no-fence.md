# A completed job's dependent started beside its tasks

**Found by** a tester, which is a model, on real processes. The last release does not have it.

**How it showed.** A script left `srun` running and exited with 0. The task's machine lost the script and then the schedulers, so no order to stop reached it. After the node timeout the dependent started, and the task wrote on.

**Cause.** [An earlier fix](bug-107-false-start-hides-completion.md) dropped a completed job's fence, on the ground that a node which is given up only stood by. Such a node may have tasks, or what they left behind.

**Fix.** A completed job keeps its fence, and its seat in an array, as any other does.

**Tests.** `TestACompletedJobsDependentsWaitForANodeThatMayStillHaveItsTasks` and `TestACompletedWorkflowIsKeptForANodeThatMayStillHaveItsTasks`. They replace two that pinned the mistake.

**Cost.** Dependents wait for the fence, or for `tutti dead`, as in the last release.
