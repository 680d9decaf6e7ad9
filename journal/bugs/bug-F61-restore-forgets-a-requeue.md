# Bug F61: a restored parent completed a workflow that was being requeued

**Found by** a tester, which is a model, on the unchanged programs.

**How it showed.** The model had exited, a requeue had stopped the service, and the parent was restored from an earlier backup.

**Cause.** `outlivedWork` excused any end of a service after the work had completed.

**Fix.** It excuses none that was stopped for a requeue, so the workflow is requeued and held.

**Test.** `TestARestoredParentSeesARequeueInTheServiceThatItStopped`.
