# A signal or a repeated submission calls an ended workflow `running` while a cluster's disks stall

**Found by** a tester, which is a model, in reading new fixes. Asking for the job is refused then, as it should be. The last release is wrong there too.

**Cause.** Only `Get` and listings asked whether a cluster was slow to save. Other answers asked only whether it was in reach.

**Fix.** The check of reach includes the other, which covers signals, updates and arrays. A repeated submission is refused with the job's id, as it is for a cluster that is out of reach.

**Test.** `TestNoAnswerSaysThatAWorkflowRunsWhileItsClusterIsSlowToSave`.

**Cost.** During such a stall, a signal or an update takes effect and is answered as unavailable.
