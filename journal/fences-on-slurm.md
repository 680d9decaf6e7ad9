# One fence for every end on Slurm

It closes G5, G11, G25, T38-2, T38-4, T42-1, E92, T51-3, T51-6 and T51-8. It narrows G4 to G4-1, the `slurmd` half of G10 to T51-7, 6501, and the Slurm parts of E1 and E11.

## The problem

Testers, which are models, showed four overlaps on real Slurm. Each had the same shape: the bridge took "the job is over" for "nothing of it runs".

| What ran on | Beside | Why nothing waited |
| --- | --- | --- |
| A task in its grace, on a node that was set down | the next attempt | Only a node that had been *missed* had a fence, and this one was heard to the last |
| A cancelled task, on a node that was cut off | a dependent | Only lost outcomes had fences |
| A stage-in on such a node | the script | A pilot that was dropped before go left no record |
| A model whose shell had died of SIGTERM | the next attempt, with no fault | The guard said that its node was empty, because `proctrack/linuxproc` no longer listed the model |

Four earlier fixes ([7102](bugs/bug-7102-node-set-down-without-slurmd.md), [T42-2](bugs/bug-T42-2-down-node-keeps-its-grace.md), [T42-3](bugs/bug-T42-3-guard-asks-only-once.md) and
[T46-2](bugs/bug-T46-2-node-set-down-in-its-grace.md)) had each made the guard guess sooner from `squeue` that it was being left behind. None made anything wait, so each only won a race.

## The rule

Each node of a pilot that was told to run anything is unheard, and its piece has a fence, until the node is known to be empty. The outcome does not matter. `bridge/fence.go` lists the four ways to know:
its guard's word, Slurm's for a node in service, an admin's, and the fence's end. An abandoned stage-in is the same record with the same fence, and its attempt lingers as a child's does. The parent needed no change.

7102 had turned that down, since Slurm often takes `srun`'s streams from the guards before they can answer, so that setting any node down would cost 2 minutes. So a guard that cannot hear its pilot now calls the bridge.
It learns there that the piece is over, and says there that its node is empty. That needs neither root nor the controller, and replaced the guesses from `squeue`'s node list.

| The testers' scripts | The last write, before what followed began |
| --- | --- |
| A node is set down, with a grace of 2 minutes | 17.7 s. The next attempt began 15 s after the requeue, as it does with no fault |
| A model below a shell | 14.8 s |
| A cancel, with a node cut off | 3.0 s. The dependent waited for the node timeout |
| A stage-in, with a node cut off | 34 s |

| Option, not built | Why not |
| --- | --- |
| Only a guard's word or the fence, and never Slurm's | Slurm kills guards at `KillWait`, and a node that reboots has none. Each such end would wait for 2 to 13 minutes, for a fence that no live process keeps. Slurm's word for a node in service is that of the node's own `slurmd`, and a guard that still has tasks overrules it |
| Count a guard's word whenever it comes | The script could begin another step there. It counts once the pilot has told of its end, or Slurm has ended the job |
| Count a drained node as in service | `sinfo` shows one that is both down and drained in the same word |
| Tutti's own agent on every node, in the place of pilot and guards | It would end the second runtime, but Slurm's `srun` would still start tasks out of its reach |

## Finding the tasks

A guard is no ancestor of the tasks, and has no control group. It now adds to Slurm's list every process that has a task's variables for this job and node, every one that it has found before, and their descendants.
The reservation's name is among those variables, since several clusters on one test machine share job ids and node names. A pilot that runs in no reservation will need another mark.

Slurm may kill the guard too. So each guard leaves a waiting shell with no parent, which Slurm finds only where it also finds every task. If the guard dies, that kills what is left once Slurm has no step there.

**G4-1, still open.** Without `proctrack/cgroup`, a process that has emptied its environment, and lost its parent before any look of the guard's, is found by nobody. Slurm loses it too.
A look every second would narrow that, at the cost of a process on every node of every job each second.

**Two bugs of this change.**

- The shell's clean-up asked Slurm for steps, found none, and then killed what a second look found. After `scancel` of step 0, that was now and then one of the new guards, and the lease stopped growing. It now kills only what it had found *before* Slurm's answer.
- Slurm 26.05 gives the batch script `SLURM_STEP_ID=-5`, where 22.05 gives none. The guard took the pilot for a task. The testers' script passed all the same, and it showed only as a grace that was missing from a listing of processes.

## Verdicts

| Row | Cause | Now |
| --- | --- | --- |
| G10 | The guard of a node whose `slurmd` is dead still answers, so a failed `srun` was the script's own failure | When a script fails, each guard calls its `slurmd`. One that answered at first and no longer does is a lost node. A site where that call never works blames nobody |
| E11 | No route among a Slurm piece's nodes was watched | A guard's beat says how long after its last it was made, so the pilot tells a cut from a stall. A failure within 15 minutes of one is held. Only routes to the first node are seen |
| E1 | A pilot's receipt is a Slurm job, which a node that is cut off cannot submit | It also leaves one in the working folder. The bridge's machine looks for it, as the owner, before it lifts a fence. A bridge that cannot read that folder is where it was before |
| E92 | One guard's SIGTERM counted as a shutdown though Slurm had not answered | It explains nothing unless Slurm says that the job runs on |
| T38-2 | A guard emptied its node at the end of a grace that only a paused pilot could have called off | It waits while Slurm says that the job runs on. That is safe now that there is a fence |
| T42-1 | Every `srun` with a step was spared SIGTERM | One that was started with no job's id is not |

For E1 the next attempt's pilot could have looked instead, which needs no rights on the bridge's machine. But that attempt may be on another cluster, and after `tutti dead` the bridge has forgotten the last.

## G11 was three things

1. The bridge said nothing of a job that was `COMPLETING` with a dead pilot. It now stops the partners if the batch script's code shows that. On 26.05 the partner ran alone for 6 s, where the release gives 36 s.
2. The piece's own task on the first node lived for `KillWait`. Our first guess was that Slurm killed that guard while it waited for the script, and emptying the node first changed nothing.
   The guards' `srun` had died at its first write to the dead pilot's pipe, and had its step killed. It now holds that pipe's reading end too.
3. The explorer's seed 181280948837750571 has no Slurm, and is no bug. A service's node falls silent at 2.2 s, and an admin cancels that piece at 8.4 s. The manual says that the rest then runs on, and it did.
   The audit now excuses a silent piece whose cancel was sent between its start and the node timeout.

## G25

It is [6400](bugs/bug-6400-late-guard-signals-a-step-of-the-grace.md): the step that was killed is the one that the script's trap begins, and not the one that was being launched.

| Failures of its test | The release | After 6400's fix |
| --- | --- | --- |
| Three runs and two busy loops on one core | 0 of 15 | 0 of 15 |
| The guards stopped for 0.8 s in each 0.9 s | 5 of 12, each for want of the trap's file | 0 of 12 |

Starving everything alike shows nothing, since the race is between a guard and `srun`.

## 6501

The release took 27.1 to 27.6 s: 7 s to see a pulse stand still, and 20.7 s of Slurm's. With a pulse every 2 s we first gave the guard 5 s, and one run took 25.3 s. But a slow controller still gets a pulse only every 4 s,
and the guard's own test, which has that period, then failed by chance. So it has 6 s, and one run took 26.3 s. It costs an attempt if the first node is cut off for 6 to 7 s, before the lease has grown, while the bridge is down too.

The rest is `slurmstepd` trying the dead `srun` for 14.4 s, which misses `slurmd`'s last quick look at 10.7 s. A guard that exited at once, and left a child to cancel the job 8 s later, would free the node at about 22 s.
We did not build that. Where the dead node's address refuses connections, Slurm would kill the child first, and nobody would cancel.

## What a tester then found

| Row | Cause | Now |
| --- | --- | --- |
| T51-3 | `tutti dead` counted only for a piece that had ended, and Slurm takes 20 s over a job with a dead node. The workflow then waited 11 minutes | The word is saved with any piece that has run something on the node |
| T51-6 | A restored bridge dismissed an old pilot, which gives 5 s, and cancelled its job too, which gives a second SIGTERM | It stops one as for a requeue. Old jobs are cancelled only once no old pilot that is stopping has called for 5 s |
| T51-8 | A guard counted its pilot's silence afresh after any stall of 2.5 s, and so outlived the fence. We had read that code, and taken it for the limit on paused machines | A stall leaves the pilot only 2.5 s more to be heard. In the tester's script the last write is 17.8 s before the next attempt |
| T51-7, open | A `slurmd` that is back by the time that the script exits looks sound | Its boot time would show that, but then every restart of `slurmd` would hold the honest failures that follow it. It has no test |
| T51-5, open | By the tester's guess, the pilot orders a stop before it has heard that Slurm has signalled the guards | A guard could skip an order that follows its own SIGTERM, but Slurm's may as well come second. It has no test, since it showed in 3 runs of 25 |

One more failure was of a whole run of the tests on a busy host: the bridge had not timed a prolog. By reading, that took two scans within 4 s around the prolog's end, so a pilot's calls now count too.

## Tests

`bridge/fence_test.go` plays every outcome, and an abandoned stage-in, against each of the four ways. `e2e/bridgefences_test.go` has real Slurm.
A test there of a stage-in on a node that is cut off passed without the fix too, on its three nodes, so we removed it.

## Left as they were

F68, T38-3, T38-1, F112 and T35-5. The model of Slurm has no guards, so the explorer reaches the fence and Slurm's word, and never a guard's.
