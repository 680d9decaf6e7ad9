# Promised workflows that filled a cluster never moved earlier

**Found by** a tester, which is a model, on real processes. An earlier one had noted it as a lead.

**How it showed.** Two workflows were promised behind a job, and a third ranked ahead of them. The job was cancelled. Both clusters stood idle for 50 minutes, or lower jobs took the room. The last release does the same.

**Cause.** Past the front of the queue a pass cuts its plan short where the cluster is full, and counts on no node from there on. The cluster was full of these very holds, so no start that overlapped the old one ever fitted.

**Fix.** A hold that looks for an earlier start counts on its own nodes, since nothing that the pass left out can have them. If it would fit now but for some other cutoff, the pass is made again with more caution, as it is for a job.

**Test.** `TestPromisedWorkflowsThatFillAClusterMoveWhenItEmpties`.

**Cost.** Some passes are made twice.
