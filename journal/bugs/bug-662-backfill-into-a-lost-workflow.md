# A shorter job took the nodes of a workflow that had lost a machine

**Found by** a tester, which is a model, on real processes, in reading the fix for a hetjob's place. The limit was 2 h, and the script, on two nodes of another cluster, exited with 0 or 1. A lower job of 1 h started on its first node at once. The last release does the same for 1.

**Causes.** A workflow's nodes come free one by one, and the plan counts the rest as busy until the limit.

1. So the part was reserved for the limit, and the first node was a gap.
2. A survey made meanwhile gave the parent that late start, which then freed the nodes on the other clusters too. We saw this only once the first was fixed.

**Fix.** While some of an attempt's nodes linger, its part keeps the others from lower entries, and no survey tells of it.

**Test.** `TestAWorkflowThatLosesAMachineKeepsItsNodesFromLowerJobs`.

**Cost.** Those nodes idle until the last has stopped, as an ordinary job's do.

**Rejected.** Keeping them in the fleet would not cover two pieces on one cluster. Planning on a stopping run's nodes would promise nodes that may fall silent.
