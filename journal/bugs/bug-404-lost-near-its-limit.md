# A job that lost a machine near its limit gave its other nodes to a lower job

**Found by** a tester, which is a model. A machine died 6 s before the limit of a job of priority 10, whose script hung and was stopped. A job of priority 0 took its other node for an hour, and the first was then requeued. The last release does the same.

**Cause.** A job that may be requeued keeps its nodes only up to its limit, since they may be promised from then on. The wait for a silent machine can last longer, and the job was not yet in the queue.

**Fix.** For that time the job has a stand-in in the queue, with its rank and a reserved start just after the node timeout. That never starts, and goes when the run ends or the job is cancelled. Promised and higher jobs still get the nodes.
A script's run that has timed out also keeps its nodes through the grace until all have answered, so that a death in the last 2 s is noticed first.

**Test.** `TestAJobThatLosesAMachineNearItsLimitKeepsItsNodesOnlyFromLowerJobs`.

**Cost.** Lower jobs may wait up to the node timeout for a job that turns out to have ended.

**Rejected.** Keeping the nodes past the limit, which would cost workflows their starts and delay higher jobs.
