# T20-1 and T20-2: keys skipped a scheduler that was in reach, and made second jobs

**Found by.** A model tester.

**How it showed.** Under `max_rate = 50`, 700 of 1,000 keys that had run on one cluster ran again on another. So did a third or more, from a client that had been cut off 35 s before.

**Cause.** A scheduler that asked for a pause was taken for a silent one. And T15-2's fix had every key but one skip a scheduler that had been silent, however long ago.

**Fix.** One that asks for a pause must answer. Keys skip one only if it has failed in the last half second.

**Cost.** Each key of the caller's own is a request to each scheduler, so such a batch goes no faster than `max_rate`.

**Test.** `TestNoKeySkipsASchedulerThatIsBackOrOnlyAsksForAPause`.
