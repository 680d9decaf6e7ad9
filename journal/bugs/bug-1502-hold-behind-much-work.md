# A promised workflow did not move to freed room behind one long job

**Found by** a tester, which is a model, on real processes. The last release has it too.

**How it showed.** Jobs ended early, and a workflow could have started nine hours sooner. One queued job ranked before it, and was not in its way. It stayed, and its owner's later job took the room.

**Cause.** A pass looked for holds to move only through four horizons' worth of work, unless they had a priority or could start at once. That is counted in node-seconds, so one job could use it up.

**Fix.** It also looks for a sixteenth of a slice of work, which is some hundreds of entries. [Our first bound](bug-1661-costly-entries-hide-a-hold.md) was 512 entries, as for a priority.

**Test.** `TestAHoldMovesBehindMuchWorkThatIsNotInItsWay`.

**Cost.** Up to 0.3 ms more for each pass, while a hold that may move is that deep.

**What stays.** A hold that is deeper than both bounds moves only if it can start at once. Lifting them would plan all 40,000 entries after each end. `TestKnownAHoldDeepInTheQueueDoesNotMove` is expected to fail.

**Since then.** Surveys now find the moves of deep holds, as `TestAHoldDeepInTheQueueMoves` shows. One that is beyond a whole slice of a pass still gets no quote.

**A quote hid the move.** Behind 300 jobs that shared a kind of node with it, a hold nudged, but its quote ended at a cutoff and showed only the start that it had. The pass now plans the first 256 entries in full for a hold that asks,
as it does for a first quote: see `TestAHoldPastTheFrontIsOfferedTheMoveThatItNudgedFor`. That quote's work rose from 8,000 units to 43,000. With no such bound, the slice ran out behind 4,000 jobs.
A hold that is longer than those 256 together can still be missed. `TestKnownALongHoldThousandsDeepIsOfferedNoMove` is expected to fail.

**Fixed.** Such a hold is now quoted from a plan in the background. We first kept a quote from the survey that nudged, but the parent asks only once the partners have nudged too, which may be minutes later.
`TestALongHoldThousandsDeepIsOfferedAMove` has 40,000 jobs ahead.
