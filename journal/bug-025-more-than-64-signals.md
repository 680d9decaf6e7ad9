# 25: signals were lost if a node was away for more than 64

**Found by** the model that built signals, which left it as a limit in the manual.

**Cause.** Each hop repeats the run's list of signals, and that list kept only the latest 64.

**Fix.** The earlier ones are kept too, as streaks of one signal. Any number of the same signal now costs a few bytes. The latest
64 stay where they were, since a watchdog that lives through the upgrade reads only those.

**What remains.** The list has at most 4,096 streaks, so a node misses the oldest if more than that many changes of signal are sent during one
silence. Within the default node timeout that takes 34 a second. Refusing at that point would stop a long job that is sent STOP and CONT by turns, with no fault
at all. Dropping only what has been delivered needs an acknowledgement through four hops, which was not built.

**Tests.** `TestANodeThatWasAwayIsGivenEverySignalInOrder`, and `TestSignalsThatComeTogetherAreDeliveredOneByOne` on a real watchdog.
`TestANodeThatWasAwayForThousandsOfDifferentSignalsIsGivenThemAll` is expected to fail.

**Cost.** A new field in runs' and workflows' rows, of up to 40 KB.
