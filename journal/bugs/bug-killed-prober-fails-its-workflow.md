# A workflow failed for good if the process that tries its `ready` command was killed

**Found by** a tester, which is a model, as a lead about a prober that is killed before T. There is none before T. But a piece that waits for another has one all that while, and a kill then failed the workflow though its script had never begun.

**Cause.** The watchdog took every exit of the prober but 0 for the command's own failure.

**Fix.** A prober that dies of a signal is a loss, as a killed watchdog or launcher is, and the workflow runs again. That uses up a try. If the job had run out of memory it still fails.

**Not built.** Another prober could take its place and save the attempt. It would need the first one's orders, a limit on its restarts and a rule for a frozen job, all for a rare fault.

**Test.** `TestAKilledProberIsNoFailureOfTheScripts`.
