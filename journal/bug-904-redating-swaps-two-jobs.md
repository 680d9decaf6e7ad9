# Putting a fast clock right ranked a later job ahead of an earlier one

**Found by** a tester, which is a model, on real processes, in reading [the fix](bug-708-times-from-a-fast-clock.md) that caused it. It is still open.

**Cause.** A queued job's submission is moved to the moment of the correction, and a running one's to its true start, which is earlier. If that one is requeued, it goes first.

**No fix was tried.** It was found too late for one to be tested. Moving both back by the same amount should keep the order. The fix that caused it stays, since without it such jobs are fenced for as long as the clock was wrong.

**Test.** `TestKnownARunFromAFastClockComesToRankBeforeAnOlderJob`, which is expected to fail.
