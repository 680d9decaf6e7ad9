# Three alarms of the outside check

`check run` raised these at 1066cbab, on 8 cores each. Each cause was read from the records and backups of those runs, and then shown by a test in virtual time. The five promises had no failure in either run. Times are the check's.

## A workflow is charged too little

`--plan machines --seed 7`, job `chained74`, with a grace of 9 s. It was charged 19.1 node-seconds, where its scripts saw at least 22.1.

| Time | Event |
| --- | --- |
| 9140.8 | Both pieces start, on three nodes and on two |
| 9141.7 | The first asks for a requeue and exits. The second has SIGTERM, which it ignores |
| 9150.4 | The agent of the second's script is cut off |
| 9150.7 | That script is killed |
| 9175.0 | The next attempt starts, and completes a second later |
| 9184.6 | The cut ends |

We guessed that the later report did not correct the charge. It did, but only for the script's own node. The other node was empty after 1 s and was kept for the script, which makes it count for as long as that.
It was freed before the script's end was heard of, and a freed node's charge was never raised. The sum agrees: 9 node-seconds were missing. Neither the requeue nor the grace matters.

A run now saves how long such nodes had waited, and is charged as much of that as its script turns out to have lasted. Charging the whole wait at once, and leaving it to the existing cap, would have overcharged by the graces that the cap allows.
The test is `TestNodesThatWereFreedWithNoWordOfTheirScriptAreChargedAsLongAsItRan`.

## A start is lost for busy nodes

`--plan mixed --seed 4`, job `j818`, a hetjob of 7 and 1 nodes on one cluster. It was moved to T = 8906.0 at 8856.0, and gave that up at 8909.5: "its nodes were not free at the start time".
Three of that cluster's agents were silent then, since 8819, 8867 and 8884. It ran 52 s later. The reason is that of [bug 29](bug-029-start-moved-for-busy-nodes.md).

A backup shows that its hold counted on two of the silent nodes, each the only one of its kind. Over ten other nodes were idle at T, but each had some later hold within the job's 60 s, and by a rough count all could have had room.
Holds were moved to other kinds for a drain or a booking, and never for a failure. With 30 kinds in 48 nodes, that broke the promise that a start is lost only if it cannot be filled without taking another's.
Bug 29 was on the same kind of site, so this is its likely cause. The test is `TestAHoldThatLosesANodeHasLaterHoldsMovedToMakeRoom`.

## A job runs again late after `tutti dead`

The same run, job `declared-dead`, with one node on each of two clusters. It was requeued at 8998.4 and ran at 9064.4, where the check allows 30 s. It was promised a start at once, and moved five times.
Many machines of both clusters were dead or silent. We guessed that it waited for backfill, and that the check's excuse was too narrow. That was wrong too. In a backup of three seconds later, every live node of `a` has
a hold of 8 to 60 s somewhere in the job's 530 s, and at no moment do the holds need much over half of them. The cause is the one above. The tests are `TestAJobThatLosesItsNodeHasHoldsMovedToMakeRoom` and `TestAWorkflowWhoseMachineIsDeclaredDeadHasHoldsMovedToMakeRoom`.

## Making room

| Option | Verdict |
| --- | --- |
| Excuse both in the check | It cannot see a hold's kinds, so the excuse would cover any wait on a busy cluster. Not built |
| Lay all holds down again, as a drain does | That needs every one to fit, and under failures some other hold is often short. Not built |
| Move holds for any waiting job | Better packing, at a cost to every pass and every site. Not built |
| Move only the holds that are in the way, and only for work that has lost a node | Chosen: `planner/makeroom.go` |

It picks nodes that no run has, gives other kinds to the holds that clash, and tries again without the kinds that it could not clear. No start changes. For a job that runs again, the room of higher waiting jobs is kept out of it.
A new leader does not know which jobs those are, so they then wait as any new job would.

## Run again

`mixed --seed 4` was run at 59cd3045 on 4 cores, where the check needs eight idle ones, beside builds and tests. Neither alarm came back, but the run failed five rules.
Three are about time: 739 slow answers, 34 that never came, and 40 of `unknown` with no fault. Faults took up to 6 s to make. One start had not been made when it was cancelled, 1.7 s after its T. We put these down to the lack of CPU, and have not shown that.
The fifth was the judge's. A `no_requeue` script had SIGTERM at its limit, its agent was cut off 4 s later, and its `timeout` was called a guess. The rule now allows a timeout that came while the machine was in touch.

`machines --seed 7` followed, on the same cores, and the machine ran out of memory during it. The kernel killed processes, and scripts stood still for 26 s. It failed 11 rules, among them 44 lost starts, 2 charges under 1 s too low and 15 too high.
One of those, `dies-under-step`, was 67 node-seconds over, and has not been looked into. No rule of promises 1 to 4 failed in either run. Neither run confirms the fixes, and both need an idle machine.

## At de5bac9d, on nine cores each

`machines` with seed 7 passed. `mixed` with seed 4 broke one rule, for one workflow: it was shown as `unknown` for half a second, 4.5 s after a piece had failed, and then rightly as `failed`.
Its other piece was on a Slurm cluster whose controller was down from before that failure until after. Whether the bridge or the rule is at fault is not known.

**Its cause** was the bridge's. The record has that piece's SIGTERM at 19510.98, and the verdict 5.08 s later. A piece that is stopped for a failed partner ends as `failed`, which may also be Slurm's doing, so the bridge waited 5 s for the controller.
An end that is not told is `unknown` after 4.5 s. For a script that the bridge has stopped itself, it now waits 3.5 s: `TestAPieceWhosePartnerFailsIsNeverUnknownThoughTheControllerIsAway`.
We did not drop the wait, since a preemption can kill a piece's tasks, and so its partner, before its pilot hears of it. A script that fails by itself keeps the whole 5 s, in which its pilot may yet have Slurm's signal. `unknown` is then the true answer.
