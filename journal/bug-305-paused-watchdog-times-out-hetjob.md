# A hetjob that ended in time is `timeout` if its watchdog is paused past the limit

**Found by** a tester, which is a model, in reading new fixes. The last release does the same.

**Cause,** by reading. The exit is dated at the waking. A cluster allows for that through `HeldUp`, which is not in the status that the parent gets.

**Not fixed,** and no test shows it yet: it was found too late for a change to be tested.
