# Bug T71-5: a follower whose disk had hung was called healthy

**Found by** a model tester.

**How it showed.** After 40 s with no write completed, `/health` answered 200 and `tutti clusters` had no warning. One crash of another replica then stopped the group.

**Cause.** Health and warnings looked at free space and silence. A follower with a hung disk still answers heartbeats.

**Fix.** A write that has taken 10 s fails `/health`, and the leader warns of it. Both already had the figure. The follower keeps its vote.

**Test.** `TestAFollowerWhoseDiskHangsIsNotHealthy`.
