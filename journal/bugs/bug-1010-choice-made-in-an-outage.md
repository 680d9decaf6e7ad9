# A choice that was made in an outage was kept for 30 s

**Found by** a tester, which is a model, on real processes. The last release has it too.

**How it showed.** A job of priority 5 with two alternatives came while the better one's schedulers restarted. It stayed reserved on the other, and a job of priority 0 took its nodes for a day.

**Cause.** A reserved start changes its combination at most every 30 s, and a choice that was made without hearing a cluster counted like any other.

**Fix.** That rest does not apply to a combination that had no known start when the choice was made. It waits only as long as when the present one has no start.

**Test.** `TestAChoiceThatIsMadeInAnOutageIsMadeAgainSoonAfterIt`.

**Cost.** None that we know of.
