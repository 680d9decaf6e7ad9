# A stopped job's other nodes are reused while its script lives

**Found by** the developers, who are models, and had written it into the manual as a limit. A hetjob's grace is fixed, and the silent machine stays open.

The settled reading of promise 2 is that a node is free once nothing of the old job is on it, and Tutti will start nothing more of it there. Both halves keep to that: the process that stood by has
gone, and its key with it. What is left is a script that reaches its old nodes by its own means, such as `ssh`.

**A script on a silent machine.** Nobody can stop it before its fence, 12 minutes on. Its other nodes could be kept until then, but the manual promises that they are free within 30 s of giving up, and
one dead machine would idle a whole wide job's nodes. Both cannot hold. A shorter fence would freeze every job in a short outage of the schedulers.

One way is left untried. The script's watchdog could keep a call open to another node, and stop the script when that is stopped. It would help where only the agent, or its link to the schedulers, is gone.
It cannot close the gap: a machine that is cut off from everything hears nothing, and its script reaches the reused nodes as soon as the cut heals. It also needs a connection for each job's whole life, and must tell an order from a node's own limit, or it would stop sound work.

`TestNoNodeIsReusedWhileItsScriptMayLiveOnASilentMachine` is expected to fail.

**A hetjob's grace.** Each other piece was freed as soon as its own tasks were dead. It now keeps its nodes until it hears that the script has gone: from the script's run on the same cluster, or else
from the parent, which repeats its release with that time. With no word it waits 7 s, which covers the grace, and still frees a piece whose lease ran out within 30 s of T. It never waits past the grace after its own limit,
since the plan has given the nodes away from then. We had also listed pieces that Slurm runs as open, but a hetjob on such a cluster is refused.

**Tests.** `TestAHetjobsOtherPieceIsKeptForItsScriptOnAnotherCluster`, `TestAHetjobsOtherPieceIsKeptForItsScriptOnTheSameCluster`, `TestAHetjobsOtherPiecesAreToldWhenItsScriptHasGone`, and on real processes `TestAHetjobsOtherNodesAreNotReusedDuringItsScriptsGrace`.

**Cost.** A stopped hetjob's other nodes idle for its script's grace, uncharged, and for 7 s if the parent or the script's cluster is out of reach.

**Later.** What was left is settled by [the two contracts](../two-contracts.md).
