# `sbatch -M a,b` gives up before it tries a follower

**Found by** a tester, which is a model, in reading new fixes. If a user's packets to the leaders vanish, a command for one cluster goes through a follower after 5 s. One with a list fails after 8 s, and submits nothing. The last release fails too.

**Cause.** The clusters of a list get 3 s to answer, and a try that is cut short is not noted, so each scheduler in turn costs another 5 s.

**Fix.** A try that has no connection after 1.5 s is given up, and the next replica is asked, which passes the call on if it names that one as its leader. Nothing was sent, so
nothing is in doubt. The dial goes on, and a second try of that replica waits for it in full, so a slow link still connects.

**Test.** `TestAListOfClustersIsServedThroughFollowers`.

**Cost.** A client whose handshake with the leader takes over 1.5 s goes through a follower for 30 s.
