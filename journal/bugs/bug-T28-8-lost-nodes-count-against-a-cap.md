# T28-8: nodes that a job had lost for good still counted against its cap

**Found by.** A model tester, on real processes.

**How it showed.** Under `max_nodes = 4`, a job with `on_node_loss = continue` went on with three nodes. Its owner's next job, of one node, was told that the cap was full.

**Cause.** Caps counted a run's size at its start.

**Fix.** They follow its size. A node leaves the count once its share has ended or been given up. A run that replaces its nodes keeps their room.

**Not chosen.** The plan's count of the run's nodes also leaves out drained ones, on which it still runs.

**Test.** `TestOnlyANodeThatIsLostForGoodLeavesItsCap`.
