# T26-2: an agent's quick restart in a prolog ran the epilog beside the job (part of F34)

**Found by** a model tester.

**How it showed.** The job moved to another node. The first node's epilog removed the shared scratch folder under the script, which failed.

**Cause.** `underWay` did not count a berth that is only in its prolog, so the node was dismissed.

**Fix.** Whichever comes second waits. If an ordinary job's berth has all of its nodes, the epilog is put off. If it lacks one, the epilog runs, and the berth takes no node until that has ended.

**What was dropped.** Our first form put the epilog off unless no free node could be had. It passed the same tests, but a restart of every agent would then have kept as many nodes idle as the job has, for its whole run.

**Cost.** A node that returns to a full berth is out until the job ends. A job that lacks a second node too can see a lower job take that while it waits.

**What stays.** A promised start waits for no epilog, and puts none off for its prologs. Its spares' epilogs run beside it in any case.

**Test.** `TestTheEpilogOfAnAgentThatRestartsInAPrologWaitsForTheJob` and `TestAJobThatNeedsTheNodeWhoseAgentRestartedInAPrologWaitsForItsEpilog`.
