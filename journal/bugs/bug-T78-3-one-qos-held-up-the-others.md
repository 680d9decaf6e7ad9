# T78-3: one QOS at its `MaxSubmitJobs` held up all of a user's workflows

**Found by** a tester, which is a model. Under a plain account, a workflow in a QOS with no limit said that its job was being submitted for as long as another QOS was full.

**Cause.** After a refusal for too many jobs, the bridge submitted none of that user's later pilots.

**Fix.** It holds back only those with the same account, partition and QOS.

**Test.** `TestAQOSWithTooManyJobsHoldsUpOnlyItsOwn`.

**Cost.** At a limit that spans them, Slurm is asked once a minute for each of those, and two clusters may take such workflows in different orders. Their pilots' patience then parts them.
