# Explaining every alarm of the outside check

[The last runs](the-check-after-the-corrections.md) failed on four plans. Some alarms were read as gaps in the rules, and the slow ones had no cause. The letters below are that entry's.

## The runs

These are all that were made, on seven shared cores of a virtual machine. Each but `single` played for 10 minutes, and began while the one before was finishing its jobs.
*Starved* counts the seconds of play in which the host kept back over a third of those cores, by the kernel's steal time.

| plan and seed | commit | starved | result |
| --- | --- | --- | --- |
| `single` 1 | 453d1ac3 | | Failed. The rule wanted two `no_requeue` jobs to fail after the restore, which held them |
| `any` 7 | 4f40846f | 13 | Failed. The check itself released two `no_requeue` jobs, which ran again. The old rule forbade a hold that the contracts demand |
| `machines` 7 | b61e9ed3 | 1 | Passed |
| `mixed` 4 | 3c12ecdc | 73 | Failed, with 912 alarms. Five were a backup's, and the rest came while it was starved |
| `lone` 1 | 33308bb1 | 39 | Failed, with 508 alarms. One was a gap in a rule, and the rest came while it was starved |
| `any` 7 | bf44c832 | 21 | Failed, with 16 alarms. One was a race in the check's script, and the rest came while it was starved |
| `single` 1 | c3b4075d | | Passed |

Later runs had six to eight cores each, on a quieter machine. `both` 3 was not run.

| plan and seed | commit | faults | result |
| --- | --- | --- | --- |
| `any` 7 | 6df3c620 | 218 | Passed |
| `mixed` 4 | 6df3c620 | 75 | Failed, on a drained node and three promises |
| `lone` 1 | fe6ba6d9 | 167 | Passed |
| `machines` 7 | fe6ba6d9 | 41 | Passed |
| `mixed` 4 | fe6ba6d9 | 76 | Failed, on a drained node and one window. By the rules of fb40b170, only the window is left |

- **The drained node** was Slurm's doing. Its controller was killed, forgot its last job, and gave that id out again. The rule now asks Slurm's log.
- **One promise** yielded to a job that had slipped, by a rule that [has been undone](undecided-room.md#slips).
- **Two** were taken by a booking that a drain had left short, as the manual says. Their history blamed an admin's priority, which was a bug.
- **The window** was a bug. Its answer now waits until nothing is starting on its nodes. That took 7.5 s, with one of their agents cut off. The window lasted 6 s, so it was
  over by then, and the answer named no job that had run through it. The list is now made from the request, which `TestAnAnswerThatComesAfterItsWindowNamesTheJobsThatRanIntoIt` shows.

## What was slow

A probe timed flushes, file operations and a wake-up on each core, and read the steal time. We had suspected the disk and other tests' work.

**The host.** It took 60 to 95% of our cores for up to 20 s at a time. Answers were then late, starts `unknown` or lost, and nine jobs overcharged, by at most 9 node-seconds.
One of those had one node and no step, and lasted 2.2 s past its last heartbeat. So an overcharge needs no MPI, though [the PMIx server](mpi.md) had a delay of its own.
No rule on shared nodes, second runs of completed work, lost jobs or wrong states failed meanwhile.

**The disk (A).** Six of the eight slowest starts of the first `any`, at 0.42 to 0.56 s, came within 0.6 s of a flush of 0.11 to 0.24 s. The median was 0.04 s.
A launch waited for four flushes in a row: the scheduler's, and the agent's of a file, its folder and the folder above. The last needs no order, and is now made beside the others.

| every flush delayed by | from `submit` to the script, five times |
| --- | --- |
| nothing | 0.07 to 0.16 s |
| 0.25 s, before | 1.04 to 1.28 s |
| 0.25 s, after | 0.78 to 1.08 s |

To flush all three at once would save another, but a power cut could then leave a torn record, which needs an admin.
The old records are gone, so which of the two causes they met is not known.

**A backup.** Five answers took 2.0 to 2.1 s with a quarter of the CPU gone. A backup of 2.5 s was under way. Its tries hush the schedulers for 0.1, 0.2, 0.4 and 0.8 s, and had no pause between them.
Only calls that needed another scheduler were slow. The tries are now 2 s apart, which costs a slow site's backup up to 7 s. In a model of it, the worst answer fell from 2.25 s to 1.8 s at most.

**Turned down:** to log a slow machine as a fault, and so excuse what follows. A scheduler that burnt the CPU or flooded the disk would then excuse itself. The check only prints those times.

## Gaps in the rules

Each exception has a forged record that passes, and near misses that fail, in `check/judge/stated_test.go`. But for the last, they were written from the old entry's words and not from records.

| | passes | still fails |
| --- | --- | --- |
| B | T is lost within 60 s of an outage of Slurm's controller in which a task ended | no task ended then |
| C | a hetjob's other nodes count until it is stopped beside a frozen script | less than that |
| D | a backup lacks a cancelled job's end while its own agent is away | another agent is, or the charge passes the backup |
| E | T is given up in an outage, and promised again within 5 s of its end | no outage, or a later T |
| F | a cancelled run whose end is forgotten counts to its last word | the end could be told |
| G | after `tutti dead`, a promised workflow waits for room | it had nodes idle for 30 s, or waits for its fence |
| H | a script that is frozen past its limit or lease is over | it outlives the waking by 1 s |
| | a promise lapses as the attempt before is heard to have ended | its machine was not silent |
| | an agent fails 2 s after it returned, and costs a start | it had not returned |

One job seemed to complete and run again. A paused agent had missed its start, so it was stopped before any task began. Its `srun` died of a signal, and its script wrote down an exit with 0 within 10 ms of the requeue.
We read that as the script not yet having noted its own SIGTERM, and it now waits 0.3 s for one. No run has tried that.

## Doubts

The check ends the doubts that are left, so a hold that nothing lifted passed for a finished job. To leave them would strand their dependents, and fail every run in which a machine forgot.
So each listing of a hold now needs a fault in the job's own attempt, and a hold for a silence must end 15 s after it. Where a try left no note, an agent of its cluster must have failed within that try.
Of 8,000 to 11,000 jobs in a run, two to five needed a person.

## New promises

| promise | rule |
| --- | --- |
| A `no_requeue` job runs once, and gets no verdict on a guess | added: a verdict during a silence fails even if it is right |
| Its dependents wait, and a settled job ends so | added |
| A restore runs nothing unasked | added. It fails the records from before that change |
| A wrong path fails at once, and drains no node | added, with such a job every 5 s |
| One cancel starts none that it names. A refused key makes no job. Nothing starts after a drain's answer | came with those changes |
| A sick node leaves service. Running out of memory kills only the job | none: no fault makes either |
| A hold or release of many is seen whole. Only a doubt can be settled. `release --restored` | none |
| Workflows keep the site's order | none: it cannot be seen from outside |
