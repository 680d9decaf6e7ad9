# T9-3: a new leader forgot a silent machine's epilog

**Found by** a model tester.

**How it showed.** A dependent ran beside that epilog, which deleted its result.

**Cause.** Only agents told of epilogs.

**Fix.** The nodes on which a job's epilog is due are saved. A new leader waits for word of each, or for `epilog_limit`. That costs a row for each job, on a cluster that has an epilog.

**Test.** `TestANewLeaderWaitsForTheEpilogOfAMachineThatItHasNotHeard`.
