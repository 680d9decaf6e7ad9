# A job whose end was heard late fell between two histories

**Found by** a tester, which is a model, on real processes, in reading [a fix](bug-407-end-when-the-parent-heard.md) that gave workflows the same fault. Ordinary jobs have it in the last release.

**How it showed.** A job ends while its agent is paused. A report up to now succeeds without it. The next report, from that time on, lacks it too, since its end is then dated before. It is never billed.

**Cause.** `History` selected by the true end, which may lie in a period that has already been reported.

**Fix.** A finished job also has `recorded`, the time at which its scheduler finished it. `history`, `usage` and `sacct` select by that, so a past period never gains a job. The API and the Go client do so on request.

| Option | Why not |
| --- | --- |
| Refuse a period that reaches past a silent job's last word | A job that was given up can still turn out to have ended then, for as long as it is queued or held. And a report "until now" could not be refused without holding up listings |
| Select by `recorded` for every client | The last release's commands cut a period's end by `ended`, and would bill such a job twice |

**Tests.** `TestAJobWhoseEndIsHeardLateIsInOneOfTwoAdjoiningHistories`, `TestSacctHasAJobInThePeriodInWhichItsEndWasHeard`, and on real processes `TestAdjoiningPeriodsHaveAJobOnceThoughItsEndIsHeardLate`.

**Cost.** A field in rows, summaries and the request. After an outage, a period can have a job whose end lies before it. The last release's clients are answered as they were, and so keep the gap for ordinary jobs
(`TestAClientThatGoesByEndsHasALateJobInOneOfTwoAdjoiningHistories` is expected to fail).
A later correction of a charge [had the same fault](bug-1051-correction-in-no-bill.md).

**Settled** by [giving no success to a key in doubt](../keys-in-doubt.md).
