# `sbatch -M a,b` gives up before it tries a follower

**Found by** a tester, which is a model, in reading new fixes. If a user's packets to the leaders vanish, a command for one cluster goes through a follower after 5 s. One with a list fails after 8 s, and submits nothing. The last release fails too.

**Cause,** by reading. The clusters of a list get 3 s to answer, and a try that is cut short is not noted, so each scheduler in turn costs another 5 s.

**Not fixed.** It was found too late for a change to the client's timing to be tested.

**Test.** `TestAListOfClustersIsServedThroughFollowers` is expected to fail.
