# A leader that had lost only its users served nobody

**Found by** model helpers, and listed as two limits in the manual.

## The leader

**How it showed.** Users could reach the followers and not the leader. Every command failed as unavailable until an operator stopped the leader.

**Cause.** Followers pass calls on, but the client forbids that, to save a hop. It went back and forth between a follower and the leader that it named.

**Fix.** Followers forget a dead leader within a second. So if they still name one that the client has failed to reach for 1.5 s, it lets a follower pass its calls on, and tries the leader again after 30 s.
Having the leader hand over was the other way. But one user could then move the lead, and it fails if two users reach different replicas.

**Test.** `TestUsersWhoCannotReachTheLeaderAreServedThroughAFollower`.

**Cost.** Each new client in that plight waits 1.5 s, or 5 s if its packets vanish. An older client is as it was.

## The replica that waits

A replica that restarts while another is down still waits for it, even in a group of five. That is the price of surviving an old disk, and it is kept.

The replica may have forgotten a vote. Say that A asked for term 7, had its vote, and was cut off before anyone else heard. Three others report term 6. If it went on from that, it could vote for B in term 7, and A
and B could each finish with one more vote: two leaders. Only A knows. The same holds for an entry that it acknowledged to a leader which is now silent.

To do without A, every message would have to name the runs of the replicas that its sender knows of, so that A would learn to discard the old vote before it counted a majority. Raft's library counts votes and acknowledgements
by itself, so that is a new protocol, and a mistake in it loses jobs. Waiting loses none, and `--trust-disk` ends it.

**Test.** `TestAReplicaOfFiveRecoversWhileAnotherIsDown`, which is expected to fail.

**Later.** [A group of five now goes on](../lost-and-old-disks.md#a-group-of-five-with-one-absent), and that test passes.
