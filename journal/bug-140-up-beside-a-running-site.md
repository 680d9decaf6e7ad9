# `tutti up` in the authority's folder ran jobs twice

**Found by** a model tester, on a site with a folder for each machine.

**How it showed.** `up` failed, since the replicas could not bind. By then a second copy of each agent had passed for a restart of the first, and running jobs were requeued
while they ran on.

**Cause.** `up` went by the locks in its own folder, and started everything at once.

**Fix.** Before it changes anything, `up` or `restart` asks the site. It refuses if a replica that it would start answers. If the replicas are its own, it refuses to start an
agent that has never run from this folder and whose nodes are up.

The scheduler had a part too. When the real agent returned, its scripts were taken for ones that the scheduler had forgotten, so they were left to run and their fences
were renewed. Such a script is now killed with no grace as soon as its job has a run on that cluster (`TestAnAttemptThatASecondAgentDeniedIsKilledOnceItsJobRunsAgain`).

**Left.** An agent that is started by hand in two places with one credential is not caught, and both attempts run until the real one is heard. An empty inventory from another machine looks like one after a reboot.

**Test.** `TestUpStartsNothingThatRunsFromAnotherFolder`.

**Cost.** One refused connection for each stopped replica.
