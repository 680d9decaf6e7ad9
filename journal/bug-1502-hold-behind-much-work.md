# A promised workflow did not move to freed room behind one long job

**Found by** a tester, which is a model, on real processes. The last release has it too.

**How it showed.** Jobs ended early, and a workflow could have started nine hours sooner. One queued job ranked before it, and was not in its way. It stayed, and its owner's later job took the room.

**Cause.** A pass looked for holds to move only through four horizons' worth of work, unless they had a priority or could start at once. That is counted in node-seconds, so one job could use it up.

**Fix.** It also looks through the first 512 entries, as it did for a priority.

**Test.** `TestAHoldMovesBehindMuchWorkThatIsNotInItsWay`.

**Cost.** A pass plans up to 512 entries in full while a hold that may move is behind them.

**What stays.** A hold that is deeper than both bounds moves only if it can start at once. Lifting them would plan all 40,000 entries after each end. `TestKnownAHoldDeepInTheQueueDoesNotMove` is expected to fail.
