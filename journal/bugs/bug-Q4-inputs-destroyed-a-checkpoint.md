# Q4: the next task's inputs destroyed results that were not home

**Found by** a model tester.

**How it showed.** In an array that ran one task at a time, a task was held, or its results could not be written at home. The next task's inputs replaced them, and `tutti fetch` then said that they were home.

**Cause.** Inputs replaced any file of their name. The check at submission trusted the throttle, but a task gives up its place when it is held or has failed.

**Fix.** An input replaces only a version that has been at home. A changed file that another job has yet to bring stays: a task of the same array shares it, and any other job fails before it starts. Other changed files are moved into the ledger's folder.

**What went wrong.** Refusing every changed file would fail each second run of a model that updates its input in place, and its owner has no shell at a partner to remove the file with.

**Test.** `TestInputsLeaveAResultThatIsNotHome`, `TestAnInputThatARunHasChangedIsKeptWhenTheNextGetsAFreshOne` and `TestNoVersionIsLost`.

**Cost.** Files that are moved aside take room until their owner removes them.
