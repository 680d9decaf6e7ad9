# A list of a cluster and another partition makes two jobs across the releases

**Found by** a tester, which is a model, in reading new fixes. With `-p corvid,debug` and one key, the new client and then the last release's made a job each. The other way round, the repeat is refused and names the first job.

**Cause.** The last release dropped the other names of such a list, and sent the job to the cluster. That was a bug. The list is now a choice, which is the parent's, and the old client does not look there.

**Fix.** The new client also reads such a list as the last release did, and looks for that job. Before it submits, it leaves [a signpost](bug-075-key-makes-second-job.md) on each cluster. A cluster answers
`unavailable` to a try with no origin whose key and script have one, so the old client says that the outcome is unknown, and why.

**What failed.** The older reading at first kept the new one's variables, which name the first choice. `-p debug,corvid` was still refused, as a run with the last release's program showed.

**Test.** `TestAKeyedListOfPartitionsMakesOneJobAcrossTheReleases`.

**Cost.** One more round trip for such a list. The old client waits out its timeout, also if the new one's try was refused.

**Settled** by [giving no success to a key in doubt](../keys-in-doubt.md).
