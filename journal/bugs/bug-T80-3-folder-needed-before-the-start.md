# T80-3: a folder had to be there 2 s before T

**Found by** a tester, which is a model. It came from [making the launch ready before T](../a-launch-ahead-of-its-start.md).

**How it showed.** A workflow whose folder was made or mounted a second before T failed. The tester also saw that a profile which gave no variables ran twice, and that a profile was no longer the first to be killed for memory.

**Cause.** The steps that had been moved before the gate kept their verdicts.

**Fix.** A folder counts only after the gate, on the script's node and on the others. If it is there sooner, the profile runs sooner. A launcher runs the profile once, and gives any warning when it has an output.

**Tests.** `TestAFolderNeedNotBeThereUntilTheStart` and `TestAProfileThatGivesNothingRunsOnceAndDiesFirst`.

**What it costs.** Nothing.
