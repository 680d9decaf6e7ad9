# On a starved machine, the orphans of a killed watchdog were not found gone

**Found by** a full run of CI, at a load of 125 on 32 cores, beside two fault runs of a higher priority. Both cases of `TestAProcessThatKeepsForkingDoesNotOutliveItsWatchdog` ran out of time after 106 s. The script stayed `running`, so no answer was wrong and the node was not offered.

**Cause, inferred.** With no control group, a sweep must catch up with the newest process id. It cannot while it gets less CPU than the processes that fork.

**What was tried.** The test passed 5 times of 5 just afterwards. On two cores with eight busy loops of a higher priority, it made no visible progress for 30 s and passed once they stopped, here and at 31ba74a alike. That run did not show in which step it waited.

**Not fixed.** The test is unchanged. A control group, which the package's units give, needs no sweep.
