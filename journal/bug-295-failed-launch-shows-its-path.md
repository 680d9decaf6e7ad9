# A job that cannot start shows a path to everyone

**Found by** a tester, which is a model, in reading new fixes. If its folder or input file is missing, the reason has the path, and any user can read a reason. The last release does the same.

**Cause.** The agent's error becomes the job's reason, which is in every listing and history. Only the spec and the runs' files are concealed.

**Not fixed.** Leaving the path out would be simple, but the owner then has no output file from which to learn it, and the path is the cause. The right fix gives a job a second reason that only its owner sees. There was no time to build and test that.

**Test.** `TestAStrangerLearnsNoPathFromAJobThatCouldNotStart` is expected to fail.
