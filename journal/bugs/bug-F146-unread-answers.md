# F146: stalled readers took gigabytes of the leader's memory

**Found** by a model that tested under stress, with 800 clients that asked for a job of 2 MB and stopped reading.

**Cause.** Only requests counted against the API's budget, and nothing ended a write that made no progress.

**Fix.** An answer of 16 KiB or more to a question counts against a budget of its own, shared out as the other is. Past it the question is refused, and the client tries again.
An answer to a change is never refused. A client that reads under 128 KiB in a minute is cut off, and a follower that forwards an answer buffers only 256 KiB of it.

**Not chosen.** In the requests' own budget, one very long listing would have shut every user out.

**Tests:** `TestUnreadAnswersCountAgainstTheirUser` and `TestAClientThatStopsReadingIsCutOff`.
