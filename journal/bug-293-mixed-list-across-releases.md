# A list of a cluster and another partition makes two jobs across the releases

**Found by** a tester, which is a model, in reading new fixes. With `-p corvid,debug` and one key, the new client and then the last release's made a job each. The other way round, the repeat is refused and names the first job.

**Cause.** The last release dropped the other names of such a list, and sent the job to the cluster. That was a bug. The list is now a choice, which is the parent's, and the old client does not look there.

**Not fixed.** The old client cannot be changed, and the cluster would have to ask the parent about every key, which would make ordinary jobs depend on it. Undoing the reading of the list would bring back a worse bug.
The changelog has the upgrade step. No test shows it, since that needs the old client.
