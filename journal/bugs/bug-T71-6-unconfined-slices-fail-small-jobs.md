# T71-6: slices that could run no script failed every small job, beside idle whole machines

**Found by** a tester, which is a model.

**How it showed.** A sliced machine lacked its control group. Each job that was sent there failed with 127, and nothing was drained.

**Cause.** The machines that rehearsed the launch were slices with the same fault, or whole machines that were told to use slices. All failed alike, so the job was blamed.

**Fix.** Slices that are known to run no script are not asked, and a whole machine rehearses the launch as it would run there.

**Test.** `TestAJobIsNotBlamedForSlicesThatRunNoScriptIfAWholeMachineWould`.

**What it costs, and what stays.** The plan still sends a job to such slices until they are drained. A job that only they suit then waits, where it failed.
