# T76-4 and T76-5: a stopped script's tunnels were given up after 20 s

**Found by** a model tester, who was trying [the fix of E120](bug-E120-a-stopped-senders-bytes.md).

**How it showed.** With a grace of three minutes, a checkpoint for a far service was cut off after 20 s. And an outage of 30 s at a workflow's end failed it, for an idle connection between
two services that had lost nothing. The second was new: that fix had made the old timer's result count.

**Cause.** The agent waited for a stopped script's bytes until its limit or the end of its grace, but the porter had a shorter time of its own.

**Fix.** The porter waits as long as the agent does. A service that is stopped at its workflow's end counts as completed, and any other stopped sender has its grace and 20 s.

**Still open.** If the grace of a requeue ends with bytes undelivered, the history does not say so.

**Test.** `TestAStoppedScriptsBytesWaitForAsLongAsItsEndDoes`.
