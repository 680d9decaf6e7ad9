# F144: a leader with a full disk kept the lead, and refused all jobs

**Found** by a model that tested under stress. Both followers had room, and one took 80 ms to sync.

**Cause.** It handed over only to a majority whose disks were within 50 ms of its own.

**Fix.** Speed no longer counts there, since the old leader goes on saving as a follower. A bridge's leader that gives way had the same condition.
The converse was wrong too: a slow leader stayed while any follower was full. It now needs only a majority of the group to have room.

**Test:** `TestAFullLeaderHandsOverBesideASlowFollower`.
