# A restore released an ordinary job that may have completed, and it ran twice

**Found by** a tester, which is a model, on real processes, in reading the fixes of bugs 1444 and 1460. The first of those caused one of its two forms, and the second had mended only workflows.

**Cause.** A restore empties the agents' records. An agent that lacks a lost share is taken for a machine that has restarted, which ends the doubt. Before the fix of 1444, a restored share happened to count as left on another machine, if that had been replaced.

**Fix.** A restored share that a doubt rests on stays lost. Only its fence goes, since nothing of the old site runs.

**Test.** "The site is restored" in `TestALossThatRestsOnSilenceAloneSaysWhatElseMayHaveHappened`.
