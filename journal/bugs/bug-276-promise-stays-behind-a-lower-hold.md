# A promise stayed behind a lower hold after an early end

**Found by** a tester (a model), on real processes. It came with [the change to joint starts](bug-095-displacing-at-the-wrong-start.md).

**How it showed.** The job that had set the T of a workflow of priority 5 ended early. The workflow stayed 10 h behind a hold of priority 0.

**Cause.** A quote for a move overlooked lower holds, but the parent asks for one only when every cluster has nudged. A cluster nudged only if the hold would gain with the lower ones in place.

**Fix.** A pass lifts the lower holds wherever it looks for a move. It also goes on, through the first 512 entries, until it has seen every hold that has an admin priority or is above another.
Before, half an hour of higher work hid a hold that could not start at once.

**Tests.** `TestAHoldMovesOverALowerOneWhenAJobEndsEarly`. `TestStartsFollowPrioritiesThroughEarlyEndsDrainsAndRanges` cancels running jobs, and then wants every promise within a tenth of
its start in a plan by priority. Without the fix, 4 of 200 seeds failed that.

**Cost.** More lower promises are lost, as the order of priorities requires. A pass lifts at most 8,192 spans for this. Holds past that bound move only into free room, until those ahead have moved or started.
