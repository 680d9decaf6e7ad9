# Putting a fast clock right ranked a later job ahead of an earlier one

**Found by** a tester, which is a model, on real processes, in reading [the fix](bug-708-times-from-a-fast-clock.md) that caused it.

**How it showed.** Two jobs started under a fast clock. The first was requeued before that was put right, and the second after. The second then ranked first. The first's history also stayed in the future.

**Cause.** A queued job's submission was moved to the moment of the correction, and a running one's to its true start, which is earlier.

**Fix.** All submissions move back by the amount that the runs do. They are taken from the latest to the earliest, and none is left after its job's start or after the one that followed it. So the order holds even
where the amount is not known, or the clock was so little wrong that some of its times have passed. Histories move too, and an array's own time follows its tasks', since tasks that are still to be made take it.

**Tests.** `TestPuttingAClockRightKeepsTheOrderOfSubmission` and `TestAJobThatIsLostUnderAFastClockIsFencedAndRecordedByTheTrueOne`.

**Cost.** One sort of the jobs after such a jump.
