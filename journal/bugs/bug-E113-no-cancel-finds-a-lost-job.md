# Bug E113: no cancel found a script that only lost disks knew of

**Found by** a reviewer, which is a model, among the project's admitted limits.

**How it showed.** After `--trust-disk` the script kept its node until its limit, and `tutti cancel` said that there was no such job.

**Cause.** A cancel looked only at the scheduler's rows.

**Fix.** An admin's cancel also looks at what the agents have reported, and kills that. It is saved, so an agent that misses the order gets it again when it next greets a leader. The same goes for a job that a restored backup lacks. Its owner is not known, so a user cannot do this.

**Test.** `TestAJobThatOnlyLostDisksKnewOfLeavesItsNodeBusyAndNotDown`.
