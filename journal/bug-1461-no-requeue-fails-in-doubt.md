# A `no_requeue` job that exited with 0 fails if another of its machines was only cut off

**Found by** a tester, which is a model, on real processes, in checking a record of requests. The last release lets it complete, so this is a regression. It is open.

**Cause.** Since a job that lost a node is no longer called completed, a silence past the node timeout is a loss. Other jobs are then held until there is word. This one is failed first, and a final state cannot be taken back.

**No fix was tried.** It should be held too, and fail where the others are released. That needs a change to both the cluster and the parent.

**Test.** `TestKnownAWorkflowWithNoRequeueFailsThoughItMayHaveCompleted` is expected to fail.
