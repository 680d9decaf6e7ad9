# A signal or a repeated submission calls an ended workflow `running` while a cluster's disks stall

**Found by** a tester, which is a model, in reading new fixes. Asking for the job is refused then, as it should be. The last release is wrong there too.

**Cause,** by reading. Only `Get` and listings call `checkLag`. `replyWithSummary` and `signal` call only `checkReach`.

**Not fixed,** and no test shows it yet: it was found too late for a change to be tested.
