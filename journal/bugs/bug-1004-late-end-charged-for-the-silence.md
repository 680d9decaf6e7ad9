# A job whose end was heard late was charged for the silence on its other nodes

**Found by** a tester, which is a model, on real processes. The last release does the same.

**How it showed.** The script's agent was paused past the node timeout, and a script of 3 s on four nodes was charged 50 node-seconds.

**Cause.** The other nodes were cut down to the script's time only while they were still kept, which they are not after a give-up. Fair-share also took only corrections that added.

**Fix.** A run saves how many nodes it has, and the sum of their graces. Once its script is known to have come to its own end, it costs no more than that many times the script, plus those. Fair-share gives the rest back.

**Tests.** `TestNodesThatStoodByForAScriptWhoseEndIsHeardLateAreNotChargedForThat` and `TestACorrectionThatLowersAChargeLowersUsage`.

**Cost.** Two optional fields in a run's row. A run from before the upgrade [gets its bound as it is loaded](bug-1600-node-returns-after-an-upgrade.md). A hetjob's other pieces have [their own rule](bug-1602-hetjobs-end-heard-after-its-pieces.md).
