# F153: an impossible piece that came late waited for ever

**Found by** a tester, which is a model. It had first waited 65 s for another job.

**Cause.** A refusal counted only in the minute after submission. That stood for "it never fitted", so that narrowing a partition for a while would fail no queue.

**Fix.** The bridge saves a small row for each part that has fitted. Any other fails when it is first refused, whether a dependency, a hold or an outage made it late. One that has fitted fails once a leader has seen it refused for a day.

The rows were first kept for a day after a part had left, and the simulator rightly called that a leak. Only memory has those now. Counting the minute from when the part joined the line was not built: each new leader would open that minute for the whole queue.

**Tests.** `TestAPartThatNeverFittedIsRefusedHoweverLateItComes` and `TestAPartThatOnceFittedWaitsADayForItsPartition`.
