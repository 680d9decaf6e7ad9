# T70-2: two workflows shared a node under OverSubscribe=FORCE

**Found by** a tester, which is a model.

**How it showed.** Under a plain account both ran on one node, and nothing warned.

**Cause.** That setting overrides `--exclusive`, and the bridge did not read it.

**Fix.** It is an obstacle for a plain account, which `tutti clusters` and each waiting workflow name.

**What failed on the way.** Keeping only Tutti's own pilots apart would leave them beside other people's jobs.

**Tests.** `TestAPartitionThatForcesJobsToShareNodesIsNoUseToAPlainAccount`.

**Cost.** A plain account can no longer use such a partition.
