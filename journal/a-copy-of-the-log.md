# A copy of the log in another place

This is a design with a model, `model/copy.pml`. The program does not have it yet.

## The problem

If the room with a group's replicas burns, everything since the last backup is lost. A process elsewhere can follow the log. The hard part is the restore: the copy cannot tell a fire from a cut that the site outlived, in which it went on acknowledging jobs.

## Options

| Option | Verdict |
| --- | --- |
| The copy is a voter | A majority in the room can commit without it, so it proves nothing |
| It is a learner that gets entries as they are appended | That saves the local commit's time, about a millisecond. But it must then drop entries when leaders change, and a restore may bring back a cancel that was refused |
| **It gets committed entries only, and whatever the group says waits for it** | Chosen. Its log only grows |

Answers are not enough. **Orders to agents and messages to other schedulers must wait too,** or a job can have run of which the copy knows nothing. They already wait for the commit, in one place.

## When a restore is whole

If the admin has chosen refusal, the group never goes on without the copy, and every restore is whole.

Otherwise we first thought that surviving agents could settle it, by the highest entry that they have heard of. They cannot: a submission that was acknowledged and is still queued has reached no agent.
A survivor helps only if it had to be told *before* the group went on alone. So another group, the registrar, keeps that record:

1. The group commits the beginning of an absence, with a number, and has the registrar save it. Only then does it go on alone.
2. When the copy is back, the group first waits for it again, then sees it catch up, and only then commits the absence's end and tells the registrar, by number.
3. A restore seals the copy, and closes the registrar to new absences. It is whole if the registrar knows of none that has not ended. If the registrar is lost too, the copy counts as an old backup.

Sealing and closing mean that a group which was only cut off can say nothing new after a whole restore.

## What the model says

With three entries, two absences and any number of changes of leader, there is no violation in 29,556 states. Each of nine mistakes is caught.

## Still open

- A group that reaches neither the copy nor its registrar must wait in this design. If it may go on regardless, as the default should allow, then no registrar can ever call a restore whole. A choice among several registrars, with a majority, would make that wait rare.
- When a whole site burns, its registrars burn too, so only refusal makes that restore whole. A partner, or a second process in a third place, could be the registrar.
