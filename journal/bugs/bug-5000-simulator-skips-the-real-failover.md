# The simulator skipped the failover that real sites run

**Found by** a model's review of the design.

**How it showed.** It did not: every simulated leader loaded its rows from cold, and no test noticed.

**Cause.** A replica finds eight optional interfaces by type assertion. The simulator's wrapper satisfied only one.

**Fix and test.** `core.Optional` lists all eight, and the wrapper does not compile unless it has them.

**What the new timing showed.** The seed of [4950](bug-4950-a-booking-behind-its-own-prolog.md) stopped failing with its bug still there, so a known bug's seed now plays up to 150 timings.
One scenario began to fail. Over 30 timings it fails in 27, and in 25 without this change, so it had passed by luck.
A later workflow is promised a start around an earlier one's rough estimate, though the exact survey has just arrived.

**That fix.** An aim now says if it rests on a rough estimate. The true start may then be any later one, so until a survey has told of it, the part's nodes count as taken from that estimate on, in every lower quote.
The parent does the same for quotes that were made before the aim. A lower workflow that would overlap waits for the survey, and up to 30 s more. The mark lapses after 15 minutes. An estimate that is too late is not allowed for.
The test is `TestNoWorkflowPassesOneThatCameJustBeforeItBehindALongQueue`.
