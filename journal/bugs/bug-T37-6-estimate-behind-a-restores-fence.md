# T37-6: a job behind a restore's fence was forecast to start now

**Found by.** A model tester, on the unchanged programs.

**How it showed.** A node was added after the backup, so the fence stood for its 12 minutes. All that while a released job's likely, latest and reserved starts were "now", and a later job's left the wait out too.

**Cause.** The fence keeps a job back only as it is dispatched, and the plan knows nothing of it.

**Narrowed.** A cluster shows no start or forecast for such a job.

**Still open.** The times of jobs that are queued behind it, and of workflows, leave the fence out. The reason speaks of a machine that has not been heard even if the machines have only changed. The plan would have to treat it like [a silent machine's](bug-T26-6-estimate-behind-a-fence.md), which changes what starts when. That was not tried.

**Tests.** `TestAJobBehindARestoresFenceIsGivenNoStart`. `TestKnownLaterJobsEstimatesLeaveOutARestoresFence` is expected to fail.

**Closed** with [epochs](../epochs.md).
