# A job that cannot start shows a path to everyone

**Found by** a tester, which is a model, in reading new fixes. If its folder or input file is missing, the reason has the path, and any user can read a reason. The last release does the same.

**Cause.** The agent's error becomes the job's reason, which is in every listing and history. Only the spec and the runs' files are concealed.

**Fix.** The reason says which of the folder, the output, the error file and the input failed, and why, with no path. So does that of a launch which
hung on one of them. A second reason for the owner was thought necessary, but is not: the job has only one of each, and shows them to its owner.

**Tests.** `TestAStrangerLearnsNoPathFromAJobThatCouldNotStart`, `TestLaunchFailuresNameTheirCause`.

**Cost.** The owner finds the folder in `tutti show`, and the files with `--json`, with any pattern not yet expanded. Reasons that were stored earlier keep their paths.
