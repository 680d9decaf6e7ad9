# T62-1: pilots that could not reach the login node were submitted without end

**Found by** a tester, which is a model.

**How it showed.** Each was charged for some seconds, and the next followed at once.

**Cause.** A trouble that an outage could have caused had no pause, and no trouble had a count.

**Fix.** A piece saves how many pilots in a row it has lost. The pause doubles from 10 s to 30 minutes, and the twelfth fails the workflow. That replaces the separate pause for other troubles.

**What failed on the way.** Counting every loss would fail a workflow whose owner closes their laptop on twelve nights, since its queued pilot is cancelled each time. So one that leaves the queue after 10 minutes does not count.

**Tests.** `TestPilotsThatCannotReachTheBridgeAreTriedLessAndLessOften`.

**Cost.** A workflow waits up to 30 minutes after the cause is mended. One whose cluster fails every pilot for over two hours must be submitted again.
