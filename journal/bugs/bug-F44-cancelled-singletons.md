# F44: cancelling running singletons unseated every leader of the parent

**Found** by a model that tested under stress, with 4,000 chains.

**Cause.** Each singleton that looked for its next namesake read every dying job of its owner's from the archive, only for its name. The batch outlasted the leader, and the next one repeated it.

**Fix.** The parent keeps an index by owner and name of its live workflows, dying ones and arrays. Their rows have the name. A leader adds it to rows of an earlier format as it starts.

**Tests:** `TestADyingNamesakeIsFoundWithoutReadingTheArchive` and `TestANewLeaderKnowsEveryNamesake`. The second was written first, and failed on the old code only because that kept arrays elsewhere.
