# A keyed retry was refused on a full disk

**Found by** the outside check, when the machine's own disk filled. A tester, which is a model, then wrote a script for it.

**How it showed.** With the scheduler's disk nearly full, a repeat of a saved submission was refused as "takes no new jobs". Its job existed, and ran.

**Cause.** The replica's host refused every submission before the scheduler saw it, and only the scheduler knows keys.

**Fix.** The host marks the call with the refusal, and the lobby gives it only if the key has made no job.

**Tests.** `TestARetryReachesTheSchedulerOnAFullDisk` and `TestAFullDiskRefusesOnlyNewJobs`.

**Cost.** A submission on a full disk costs a look-up.
