# On a starved machine, the orphans of a killed watchdog were not found gone

**Found by** a full run of CI, at a load of 125 on 32 cores. Both cases of `TestAProcessThatKeepsForkingDoesNotOutliveItsWatchdog` ran out of time. A tester, which is a model, had twice seen such a job requeued only after 14 and 25 s.
The script stayed `running`, so no answer was wrong and the node was not offered. The last release has it too.

**What repeats it.** Six busy loops and three that fork, on three cores, with the test at nice 10, among 1,000 processes. Both cases failed after 109 s, with their goroutines in the sweep.

**Cause.** With no control group, a sweep reads every process and then follows the ids up to the newest. It gave up, and began again from nothing, if the ids wrapped round meanwhile, or if it lost ground after 50 ms.
Here there are 32,768 ids, which went round in about 7 s. A starved sweep took as long, since it read up to four files of each process, and one wait for the CPU outlasted the 50 ms.

**Fix.** A sweep follows the ids round, and the machine's count of forks shows if it missed a whole lap. It gives up only after 20 rounds as well. It passes over free ids and threads with one call,
reads one file of a process that is older than the watchdog, and makes no second pass if the first found nothing. Under the same load both cases then passed, in 8 to 13 s, three times of three.

**Tests.** `TestASweepFollowsTheIdsWhenTheyBeginAgain`, `TestAKillThatFindsNothingLooksAtEachProcessOnce`. The test that failed is unchanged.

**A scare.** Under that load another test once said that a daemon was left. It knew the daemon only by its id, and the ids had gone round, so we take that for a stranger. It now compares the start too, and passed 46 times.

**Cost.** The time still grows with the machine's processes, and as the agent's share of a CPU falls: 4 to 30 s at nice 10, and about 1 s at the loops' own priority. That the two late requeues had this cause is inferred.
