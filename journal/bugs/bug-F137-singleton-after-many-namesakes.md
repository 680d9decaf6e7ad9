# F137: a singleton was refused after 1,000 namesakes

**Found by.** A model tester, at 1eb30806.

**How it showed.** The refusal spoke of 1,001 dependencies, where the user had given one.

**Cause.** The client names each of the clusters' jobs that the singleton must wait for, and those counted against the user's own limit.

**Fix.** They have a limit of their own, 100,000. The parent awaits them a thousand at a time. They are no longer printed beside the word `singleton`, which also mends `squeue -o %E`.

**Not chosen.** Merely lifting the limit has each end save the whole list again. Having the clusters find namesakes needs an index of every ordinary job by name.

**Test.** `TestASingletonWaitsForEachOfThousandsOfNamesakes`, for a job and an array, with the last to end at each edge of a block, through a failover.
