# Mending chains

## The problem

A month's run is a chain of segments. One that failed cancelled all the rest at once, and no dependency could be changed. `singleton` and `aftercorr` were refused.
These are arguments: no option was timed against another.

## After a failure

| Option | Verdict |
| --- | --- |
| A dependent waits on by default, as in Slurm | Every program that waits for an `afternotok` clean-up to be cancelled would hang |
| Bring cancelled dependents back | A finished job stays finished, by promise 5 |
| **`keep_waiting`, and new dependencies for any job that has not started** | It is what Slurm's `--kill-on-invalid-dep=no` means, which was ignored until now |

A job could depend only on older ones, so there were no circles. A second try is newer. No scheduler sees a whole circle, so the client walks it. Two changes at once can still close one, whose jobs wait until one is changed or cancelled.

The new list is kept in the ticket, and the spec is left alone. Memory is charged by the spec when a job comes and goes, and the two sums would have differed. That is why a change is limited to 16.

## Singleton

It [was refused](waiting-outside-the-queue.md#no-singleton) because two submissions to two schedulers could each miss the other.

| Option | Verdict |
| --- | --- |
| Only the job's own scheduler | It runs together what was meant to be apart |
| The client lists all schedulers, and adds `afterany` | The race stays, and a chain of n has n² dependencies |
| **Every singleton goes to the parent, and the client lists the clusters** | Singletons meet in one place. Only a plain job that is submitted at the same moment can be missed, and those two have no order |

A singleton waits for the latest earlier namesake, and looks again when that ends. Waiting only for the latest would not do, since it may be cancelled while an earlier one runs.
What the client has looked up is left out of a key's digest, or a retry would be a different job.

## Aftercorr

Tasks already had tickets, so each now has dependencies of its own. A task's id follows from its place in its array, and the other array may be another scheduler's. So the client sends that array's indices.

## What a second reader found

A model that had not written the code read it, and used it on real processes.

| Finding | Remedy |
| --- | --- |
| A cancelled job is left out of listings at once, but may run for its whole grace. A singleton began 3 s before its cancelled namesake had saved its state | The client's listing asks for those too |
| A second try at a singleton waits for the later segments. `tutti after` then closed a circle in silence, as it did through a task's own array | The walk follows both |
| Any dependency could carry text as `indices`, and each task 16 dependencies, that counted against nobody's memory | The first is refused, and the second counted |
| A singleton could name 1,000 of the parent's own jobs, and each end would search all of its owner's | Refused |

The explorer's bit 2^48 plays all four features. The record spells a singleton and `aftercorr` out as plain dependencies, so the audit needed only one new idea: a job has versions of its
list, and a start must meet one that may have been in force. In 768 seeds the schedulers broke no rule. The first 15 failures were the record's: `aftercorr` on a job that is no array is the whole array's `afterok`.

Two arrays of 9,000 tasks on two clusters, on four cores of a busy machine: the follower was submitted in 0.25 s, and cancelling the other took 0.39 s.
