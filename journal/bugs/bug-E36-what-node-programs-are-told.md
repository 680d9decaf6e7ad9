# E36: epilogs were not told the exit code

**Found by** the developers, who are models.

**How it showed.** An epilog on any machine but the script's was told 0.

**Cause.** It was given the end of its own node's share.

**Fix.** The order that dismisses a node has the script's code. A stopped job's other nodes are not dismissed until its script has exited (`TestAStoppedJobsOtherNodeIsToldItsExitCode`).

**What stays.** A hetjob's other pieces never learn the code. A prolog is told of spares, since the job's nodes are those whose prologs end first.

**Test.** `TestEveryNodesEpilogIsToldTheScriptsExitCode`.

**Since narrowed.** [A requeued hetjob's epilogs get the code](../six-wrong-answers.md#narrowed).
