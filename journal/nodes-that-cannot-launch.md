# Who is to blame for a launch that fails

## The problem

An agent tested its machine after a failed launch, with nothing that the job had asked for. Testers, which are models, showed on real processes what that missed:

- One node that lacked a mount failed nearly a whole queue for good, since it was free again at once each time.
- A node whose `fsync` took 1.5 s missed every start and was chosen again, while its workflow's partner was started alone without end.
- A job of many small processes that filled memory got the agent and the watchdog killed, and ran again.
- Where `clone3` is forbidden, every node with a control group was drained.

The first is the hard one. To one machine, a missing mount and a misspelt path are the same error.

## Options

Only the last was built, so the others have no numbers.

| Option | Against it |
| --- | --- |
| Drain after some failures in a row | One array with a wrong path drains the cluster. |
| Drain after failures of several users | One user's queue is still destroyed. |
| Requeue, shun the node, and judge by the next launch | The planner deals in counts. On a full cluster the bad node is the only free one, so the job goes back to it. To keep that node out until another comes free would let a wrong path idle every free node, and fail only hours later. |
| **Have other agents rehearse the launch at once** | It runs a short process, with the owner's rights, on up to five nodes that may be busy. |

A rehearsal needs no free node, no change to the planner, no new outcome and no saved state. The fleet only holds the share's news back, and the agent repeats it to any new leader.

- Five machines are asked, spread from a random start. With 30% of a cluster lacking the mount, all five do one time in 400, and three would one time in 37. The job then fails.
- Most must pass. With "any", a folder that exists on one node would drain all the others.
- The suspect goes last. Users submit and then make the folder, and a suspect that went first would be blamed for that.
- One user's jobs drain only a few machines, for an hour each. No other user may need what they lack.
- A rehearsal has half of a launch's 4 s, or a disk that only just misses its starts would pass.

| Change | Before | After |
| --- | --- | --- |
| Rehearsals: 60 jobs, one node of four without the mount | the queue failed | none failed, and the node was drained |
| Rehearsals: a workflow, with the slow disk | it never ran | it lost one start, and ran 7 s later |
| A job's processes have `oom_score_adj` 1000 | Tutti's were killed | the job fails once, and says why |
| The launcher writes itself into its control group | no job ran without `clone3` | they do. The write took 0.04 to 0.16 ms on Linux 7.3. Older kernels wait for RCU there, which we did not measure |

## Wrong guesses

- With nobody to ask, the job was at first blamed. A test that cut off the other agents showed that this fails sound jobs. It is now blamed only if the cluster has no other machine.
- We first looked only at the script's node. That is the lowest of a job's, so a bad node with a high number would have failed the steps of wide jobs for ever. A node that stands by now looks for the folder too. It starts in any case, since its job may not need the folder there.
- Such a drain dropped promises at once, as an admin's does. The explorer's seed 67109013 lost one for a node that was back 20 s before its start. The plan now treats the node as a failed one.

## A second reading

Another model tried it on real processes, and found four faults.

**A user's own folder drained sound nodes.** One that was in the `/tmp` of three nodes of four took the fourth out for an hour. We had thought that nothing tells this from a missing mount. But users mount nothing.

| Option | Against it |
| --- | --- |
| Drain only where the owner may not write | Root may write anywhere, and so may anyone in a scratch folder whose disk is not mounted. |
| Drain only if the mounts under the paths differ from the jury's | A missing interpreter, or a node that has lost its users' groups, stays in service. |
| **Drain for either of those, for an error that no path explains, or for a second user** | While only one user meets a node of the last kind, that user's jobs use tries there. |

The same digest of the mounts lets a mended node return within a minute though the owner has removed the folder. That took an hour.

**A `no_requeue` job was lost to the bad node that it found,** since its script had begun elsewhere. One that had no need of the folder there was even stopped, where it used to complete.
Such a job is armed before it starts in any case, so each of its agents now rehearses then. In four placements of a node without the mount, and two of a slow one, the job completes with one run.
It costs a rehearsal on each machine, and at most 1 s of the 4 s window. Other jobs do not pay that, since a requeue cures them.
Having the agent withhold its answer to the order to arm looked simpler. But that answer is also a reading of its clock, and must come within 0.4 s.

**A bystander was said to be out of memory.** The machine's count of kills takes in every container and agent on it. The count is now that of the smallest control group that has one.
The nodes of one agent still share it, so the reason says `perhaps` unless the script exited with 137. The kernel's log would name the process, but only once it is too late to ask whose it was.

**A hetjob whose tasks were killed on another cluster did not say so.** Its test had passed only through that shared count. The parent now looks at every piece.

Scripts, steps and a workflow of format 5 ran through an upgrade with the real old program, and ended rightly by exit, cancel and limit.

## What is left

- Past a user's bound, or where most nodes lack the mount, jobs use up their tries and are held. None is failed unless all who are asked lack it.
- A user who links a folder of their own to a missing place of root's, on a few nodes only, can still drain those, within the bound.
- A mount that only the script's own commands need is not tried.

**Tests.** `e2e/badnodes_test.go`, `internal/scheduling/fleet/inquiry_test.go`, and the explorer's seeds from 67,108,864.
