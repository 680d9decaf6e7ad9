# Leaving a job that runs once alone

**The problem.** A `no_requeue` job was given up at its fence, 12 minutes into a silence. If its machine came back, the frozen job was killed and failed.
A scenario showed it with a cut of 14 minutes. Giving up serves a next attempt, and such a job has none.

| Option | Verdict |
| --- | --- |
| No fence for such jobs | Loses no work, in one line. But whatever waits for "surely stopped" then waits for the limit: a settled job's dependents, a second run, and a dead script's other nodes after a cancel. For the commonest failure, a dead node under a wide job, that is days and not 12 minutes. Not built |
| Give it up, and take that back when it returns frozen | Must undo an end, and its other nodes have been killed by then. Not built |
| Keep the fence, and do not give the run up | Chosen. The thaw that follows an outage of the schedulers serves as it is |

A run is left alone until its limit. If none of its machines is in touch it keeps no usable node, so it is left for good. Machines that were cut off together return some seconds
apart, so the first one back gives the others a node timeout. A run whose limit comes before its fence cannot be frozen, and is held at its limit as before.

The job is `unknown` meanwhile, and only a held job could be settled. So one that has been unknown for the node timeout can now be settled too. That stops it as a cancel does, and its dependents wait for its fence.
We first allowed that from the first moment of doubt. An older scenario settles after a minute and expects a refusal, and is right: a blip is no reason to kill a job.

**What is left.** If one machine is frozen past the limit while the others are in touch, those go back to the plan, which may have promised them. A script that was thawed then could reach another job's nodes, so it fails.
Only having no fence avoids that, at the price above. When a machine is really dead and the rest hangs, its nodes are taken until the limit, a settlement, a cancel or `tutti dead`.

**The audit** gave such a job's other nodes until the fence, and now until the limit. In return it blames any ordinary one that is lost to a silence before its limit. It accepts a settlement after a silence of the node timeout.

**That failure is no guess.** It was listed as a breach of the contract, and is none. At its limit the job is held, and its dependents wait. It ends only when the machine is heard: as completed if its work had ended,
and as failed if the machine reports it frozen and kills it. `TestAJobThatMayNotBeRequeuedAndIsAwayPastItsLimitEndsOnlyAsItsMachineSays` shows both, and needed no fix.
The audit raised a false alarm on it, since a run that is killed frozen is dated by its freeze. For this rule it now goes by the machine's return, or by any earlier kill of another node.
