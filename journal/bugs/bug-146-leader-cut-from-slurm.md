# A bridge's leader that alone had lost Slurm went on leading

**Found by** a tester, which was a model, on real Slurm. Both followers could reach the controller. Nothing started until an operator stopped the leader.

**Cause.** A failed scan only set a warning. The hand-over for a leader that hears no agents goes by sessions, and Slurm has none.

**Fix.** A leader whose scans have failed for 3 s gives way, if the others can go on without it. Followers do not look at Slurm, so it cannot know that they would do better. The wait therefore doubles with each hand-over,
up to about 3 minutes, and the count is saved until Slurm answers. A slow scan does not count: a new leader needs a whole scan before it can do anything, so that could have gone on for ever.

**Cost.** An outage of the controller now changes the bridge's leader a few times. A cut that drops packets shows only when a command times out, after 10 s by Slurm's default, and a start within that time is lost.

**Test.** `TestLeaderThatCannotReachSlurmGivesWayLessAndLessOften`.
