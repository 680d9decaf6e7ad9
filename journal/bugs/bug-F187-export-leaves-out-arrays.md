# F187: `export` left out an array's settings, and unchosen scripts

**Found by.** A model tester, at 1eb30806.

**How it showed.** A key, dependencies, a throttle and the script of an alternative were in no line, and so were gone once the job expired.

**Cause.** The history lists tasks, whose specs lack what the array keeps. A job's answer stripped the scripts from its pieces as they were asked for.

**Fix.** The first task of each array carries the array's spec. A line for the array itself would have been counted as a job by whoever sums the file. The pieces as asked have their scripts, for the owner and admins.

**Test.** `TestAnExportHasArraysAndUnchosenAlternativesInFull`.
