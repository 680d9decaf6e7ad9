# Bug Q42: after a restore a cluster idled for 12 minutes

**Found by** a model tester, in two forms.

**New workflows kept their nodes, if the cluster had an `epilog` and its agents had moved.** A cluster cannot tell a workflow's age from its id, so it took every one for old, and ran no epilog until its fence had passed.
The parent knows which workflows a cluster's fence covers, and already gives leave for each epilog. It now withholds that for those, and an open cluster takes its leave as enough. With no parent in reach, the cluster waits as before.
`TestANewWorkflowsEpilogDoesNotWaitForTheMachinesFromBeforeARestore` shows it.

**A node had been added since the backup.** One digest covered where all agents ran, so one more agent looked like a move. The cluster now saves how many agents the digest covers, and compares only those.
An added agent still counts as moved if it has had a credential for another machine. `TestNodesAddedSinceTheBackupDoNotMakeARestoreWait` shows it.

**Not chosen.** A digest for each agent would be 2 MB in the largest cluster, in a row that every submission rewrites.

**What still waits.** An agent that was removed since the backup, and does not answer, may be running one of the backup's scripts. So may the old machine of one that has a new credential. Backups from before format 9 lack the count.
