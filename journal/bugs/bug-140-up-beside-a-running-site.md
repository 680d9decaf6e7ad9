# `tutti up` in the authority's folder ran jobs twice

**Found by** a model tester, on a site with a folder for each machine.

**How it showed.** `up` failed, since the replicas could not bind. By then a second copy of each agent had passed for a restart of the first, and running jobs were requeued
while they ran on.

**Cause.** `up` went by the locks in its own folder, and started everything at once.

**Fix.** Before it changes anything, `up` or `restart` asks the site. It refuses if a replica that it would start answers. If the replicas are its own, it refuses to start an
agent that has never run from this folder and whose nodes are up.

The scheduler had a part too. When the real agent returned, its scripts were taken for ones that the scheduler had forgotten, so they were left to run and their fences
were renewed. Such a script is now killed with no grace as soon as its job has a run on that cluster (`TestAnAttemptThatASecondAgentDeniedIsKilledOnceItsJobRunsAgain`).

An agent that was started by hand in a second place, with the same credential, still passed for one after a reboot, and both attempts ran. It now greets with a digest of its host's name and its folder's path.
A script that was given to another place keeps its fence, as [on a machine that is replaced](bug-1053-replaced-machine-runs-beside.md). A restore forgets the places, since it may move the site.
We turned down `/etc/machine-id`, which a node with no disk draws afresh at each boot.

A copy that brings the records too was [bug 1440](bug-1440-copied-agent-folder.md).

**Left.** A clone with the same name and path cannot be told from a reboot. That is two agents for one node, which the promise rules out.

**Tests.** `TestUpStartsNothingThatRunsFromAnotherFolder` and `TestAScriptDoesNotRunAgainBesideItsAttemptUnderACopyOfItsAgent`.

**Cost.** One refused connection for each stopped replica. A job waits for its fence if its machine returns with both another name and an empty disk. A greeting and a window each have one more optional field.
