# F142: a group with slow disks never elected a leader

**Found** by a model that tested under stress, with syncs of 2.2 s. One follower at 4 s beside a fast one did the same.

**Causes.** A replica does not campaign during a write, and it saved its clock every 2 s, so it was always writing. And a fast candidate began a new term after about 6 s at most, before a slow voter had saved its vote.

**Fix.** On a disk that takes over 200 ms, the clock is saved by itself only under a leader, and after a rest. Otherwise it goes with the next write. A ballot may double up to twice the time that the voters report for a write.

**Test:** `TestAGroupWithSlowDisksElectsALeader`.
