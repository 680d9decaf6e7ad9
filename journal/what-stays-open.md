# What stays open

A model listed all that was known to be wrong at afbd277e: the README's 81 issues, what only the journal admitted, 22 new finds and 15 caveats of the manual. Another has since compared that list with the journal, the manual and the tests.
What is not below is fixed. [Known issues](../docs/known-issues.md) says what a user can do about each, and also has the limits of later features.

## No fix is possible

Most of the arguments give two cases that look the same to whoever must act, and that need opposite acts.

| What stays | Because |
| --- | --- |
| A job that completes unheard runs again, unless it has `no_requeue` | [Its machine looks like one that died a moment sooner](bugs/bug-003-completed-but-unheard.md). [So does a Slurm node](evidence-on-slurm.md#a-node-that-slurm-gave-up) |
| A paused machine writes as it wakes | [Nothing on it runs before that](bugs/bug-005-waking-past-the-fence.md) |
| A script that fails because of a cut is `failed` | [It looks like any other failure](two-contracts.md) |
| A silent script's other nodes are reused at its limit | [A dead machine and a paused one are both silent](limits-that-stay.md) |
| A machine that dies just before a partner completes is not missed in time | [It is as silent as a live one between beats](limits-that-stay.md) |
| A daemon with no mark outlives a killed watchdog, with no control group | [It equals a stranger's](bugs/bug-009-outliving-a-killed-watchdog.md). Its node is drained |
| A starved shell notices a freeze, with no control group | [A process stops only when it next runs, and the fence cannot wait](bugs/bug-072-freeze-changes-a-job.md) |
| What a script starts by ssh is not stopped | [It equals the owner's login](what-a-node-keeps-of-a-job.md#what-a-script-starts-by-ssh) |
| A launcher that stalls may still empty the file that it had open | [No look at the clock guards the call](what-a-node-keeps-of-a-job.md#a-launcher-that-stalls-as-it-empties-the-output). A later attempt takes another file, so nothing is lost |
| All of a group's folders go back whole | [They equal those of a group that was switched off](data-that-has-gone-back.md#what-nothing-can-see) |
| A group of one misses damage to a folder of format 1 | [It equals a sound folder without those rows](data-that-has-gone-back.md#beside-it) |
| A restore into an empty folder by a slow clock reuses ids | [It has only the backup and the clock](limits-that-stay.md) |
| A restore forgets another copy's revocations | [It reads the same as if there were none](holding-after-a-restore.md#revocations) |
| A client that has met no honest replica trusts a revoked one | [The same](bugs/bug-049-revocations-unheard.md) |
| Clocks that are wrong alike shift starts after a power cut | [They look like right ones after a longer cut](bugs/bug-023-wrong-clocks-after-a-power-cut.md) |
| An edit of `half_life` in place, with an upgrade, counts backwards | [The old value is on no disk](limits-that-stay.md) |
| Runs that an earlier version requeued show no end | [None was saved](two-contracts.md#charges) |
| An equal `sbatch` gets the earlier job, after failing twice | [A retry and a new job are the same bytes](limits-that-stay.md) |
| Starved schedulers lose starts | [They look like a cluster without power](bugs/bug-037-starved-schedulers.md) |
| An outage at a booked start fails it | [Each other act breaks a promise](order-that-cannot-be-kept.md#an-outage-at-a-booked-start) |
| A stale joint start | [An end can follow any last message](order-that-cannot-be-kept.md#a-stale-joint-start) |
| A promise that another layout would keep | [Finding one is NP-complete](order-that-cannot-be-kept.md#a-promise-that-another-layout-would-keep) |
| A job passes one of two workflows that clusters rank in opposite orders | [Whichever goes second is passed](bugs/bug-1012-job-passes-the-loser-of-a-circle.md) |
| A job that slips into a hold waits for it | [The order or the appointment must give](undecided-room.md#slips) |
| A decoy idles nodes | [Until its cancel it is an honest job](order-that-cannot-be-kept.md#a-decoy) |
| A replica of three that restarts waits for one that is down | [That one may have the only copy of a write](starts-that-can-still-be-lost.md) |
| A Slurm job with no plan is guessed at | [Only a plan shows what it needs](limits-and-order-on-slurm.md#a-higher-job-that-came-after-the-workflow) |
| A piece whose first Slurm node dies keeps its others for the node timeout | [A guard cannot tell that from a cut](evidence-on-slurm.md#a-first-node-that-dies-with-the-bridge-down) |
| Ids can equal a federated Slurm's | [Its commands keep 32 bits](ids-apart-from-slurm.md), and a federation can give out every such number |
| A script can choose Slurm's own `srun`, which fails | [Its `PATH` is its own](bugs/bug-026-srun-lost-from-path.md) |
| Slurm's commands say `R` for `unknown` | [Slurm has no such state, and tools take an end as a reason to submit again](two-contracts.md) |
| Another program takes `TUTTI_PORT` | [Linux lets it in just when it would let the script in](bugs/bug-028-port-taken.md) |
| MPICH behind an emptied environment runs worlds of one | [It equals a serial tool](bugs/bug-020-worlds-of-one.md) |
| A second MPICH program dies, and 4.0.2 hangs over TCP | [MPICH shuts the socket](bugs/bug-183-second-mpich-program.md), and [the hang is its own](bugs/bug-046-mpich-hangs-in-finalize.md) |
| `srun` needs 1.7 GB of address space | [Go reserves it before our code runs](bugs/bug-089-srun-waits-for-nothing.md) |

## A fix would cost more than the fault

None of these loses work or gives a wrong answer. For them there is a price, and no proof.

| What stays | The price of a fix |
| --- | --- |
| A lost order lets a later job start first | [One start at a time](order-that-cannot-be-kept.md#a-lost-order) |
| Moves are not in order | [Waits that are a tenth longer](order-that-cannot-be-kept.md#moves-are-not-in-order) |
| A deep gap stays empty while the queue changes | [Answers that wait for a whole plan](order-that-cannot-be-kept.md#a-deep-gap) |
| Scripts that their links cannot carry in 30 s miss their start | [Nodes chosen still sooner](bugs/bug-1540-large-scripts-let-in-together.md). No lead is enough for every link |
| A job whose machine is declared dead waits for backfill | [Idle nodes for every silence](bugs/bug-030-late-rerun-after-dead.md) |
| An attempt's nodes idle until its verdict, and a job in doubt is held | [Lost places and second runs](two-contracts.md) |
| A cancel ends nothing while one of its schedulers is silent | [Dependents that start](whole-changes.md#several-schedulers) |
| A cluster that boots alone with no time server waits | [Wrong dates](vouching-for-clocks.md#with-no-time-server) |

## Arguments that did not convince

Two other models read the first table. These of its entries are better called chosen, or unfinished.

| Entry | The objection |
| --- | --- |
| An outage at a booked start | A late start breaks only our own definition of a booking, which already tries again within its time |
| A decoy | It could be charged, as an idle reservation is |
| A stale joint start | The proof covers one message's delay. Nothing shows that the 7 in 1,160 that were measured lie within that |
| A Slurm job with no plan | Bracketed constraints and partial lists of nodes could still be read |
| Starved schedulers | The argument covers only the extreme, and nobody looked for savings |

## Fixable, and not fixed

These were found too late for a safe change: [a booking behind its own prolog](bugs/bug-4950-a-booking-behind-its-own-prolog.md), [two things that a restored parent forgets](bugs/bug-4951-what-a-restored-parent-forgets.md), [a forgotten task](bugs/bug-4110-a-forgotten-task.md) and [a task with two graces](bugs/bug-4901-a-task-had-two-graces.md).

## Failures whose records were lost

No run can now show the cause of these.

| Failure | What is known |
| --- | --- |
| [A piece that started once more than its partner](bugs/bug-015-one-start-of-two-on-slurm.md) | The full disk of that run gives just that count, within promise 1. It did not recur with room |
| [A start that moved](bugs/bug-029-start-moved-for-busy-nodes.md) | It recurred with a record, and that cause is fixed |
| [An array that did not finish](bugs/bug-031-slow-throttled-ensemble.md) | No cause. Seven later runs of its seed have not shown it |

[A killed `slurmstepd`](bugs/bug-1610-guard-outlives-its-daemon.md) was no fault: the first look had stopped before the node timeout.
