# Each scheduler holds a revoked user's jobs for itself

A revocation is gossip, which only grows and outlives any restore. A hold is a row, which a restore takes back. `tutti revoke` made both, one after the other, and [five ways led between them](bugs/bug-Q41-a-revocation-does-not-hold.md).

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Mend each way: the booking and the requeue in the command, the backup in the restore | A scheduler that is down, or that loses data, still needs an admin to repeat the command |
| Each job keeps its submitter's generation, and is held if that is revoked | It needs a field in every job, and another to remember an admin's release. Jobs from before the upgrade have neither. It cannot tell `--keep-jobs` |
| Compare a job's submission with the date in the revocation | A wall clock would decide who may run |
| **The revocation says that it holds jobs, and each scheduler saves for which it has done so** | Chosen |

The record is saved after the last hold, in the same log. So any backup, old disk or new leader has either the holds and the record, or no record, and then makes the holds again. An admin's release comes later in the log, and stands.

`--keep-jobs` must not undo an earlier revocation that a scheduler has yet to hear of, and only the latest is kept. So each carries the generation of the latest that holds jobs.

Revocations from before format 9 say nothing of this, and their commands made the holds. A scheduler counts as done those that it has when it is upgraded, and a restore those that the backup was taken with.

## What it gets wrong

A scheduler that hears of a revocation late also holds what its user has submitted since with a new credential. A release undoes that.
