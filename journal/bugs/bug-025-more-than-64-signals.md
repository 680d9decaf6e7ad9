# 25: signals were lost if a node was away for more than 64

**Found by** the model that built signals, which left it as a limit in the manual.

**Cause.** Each hop repeats the run's list of signals, and that list kept only the latest 64.

**Fix.** The earlier ones are kept too, as streaks of one signal. Any number of the same signal now costs a few bytes. The latest
64 stay where they were, since a watchdog that lives through the upgrade reads only those.

That list has at most 4,096 streaks. Refusing at that point would stop a long job that is sent STOP and CONT by turns, with no fault at all, and dropping only what has been delivered needs an
acknowledgement through four hops. But the scheduler does know whether any node is out of touch. So once the list is half full, a signal is refused for as long as one is.

**Tests.** `TestANodeThatWasAwayIsGivenEverySignalInOrder`, `TestNoSignalIsTakenThatANodeWhichIsAwayWouldMiss`, `TestNoSignalIsTakenThatAClusterWhichIsAwayWouldMiss`, and `TestSignalsThatComeTogetherAreDeliveredOneByOne` on a real watchdog.

**Cost.** A new field in runs' and workflows' rows, of up to 40 KB. A job that has had 2,048 changes of signal takes none during a silence, even if all of those were delivered.
