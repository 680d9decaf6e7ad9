# A restore begins an epoch

This closes G7, G8, G9, G19, G24, 5020, T30-10, T34-3, T37-6, T40-7, T44-2 and T44-3, and narrows E7 and E9. All testers were models.

## The problem

A scheduler that was restored alone rebuilt the present from what agents and clusters still had: [a cluster adopted runs](adopting-after-a-restore.md), and [the parent pieced workflows together](restoring-one-scheduler.md).
So signals, limits, rosters, replacements, stage-ins, caps, windows and arrays each needed a case for a restore. About 85 of 1,010 bug records had a restore in their title, and the explorer reached 2% of the fleet's part.
It still did not cover everything. Pieces of workflows and jobs with a range were killed with no grace, a silent script's second node was given away, and a lost job's key made a second job beside it.

## Options

Only the last was built. The others were weighed against the code and the failing scripts.

| Option | Running work | Verdict |
| --- | --- | --- |
| Go on adopting, and add pieces of workflows | Goes on | Every feature to come must be adopted too, so the family of bugs cannot end |
| Keep only the runs that the backup has unchanged | Long jobs go on | "Unchanged" is a question for each feature: signals and rosters are numbered, limits grow, nodes are replaced |
| Leave old runs alone until they end, and only watch them | Ordinary jobs go on | They last for days, so they need saved fences, a second verdict, and a place in caps, throttles, windows and the plan. Pieces lose their leases anyway |
| **Stop all that is old, and start nothing until it has stopped** | Is stopped with its grace | Chosen. The window is minutes, and in it no feature does anything |

The last commit that adopts is the parent of 94558599, "Begin a new epoch at a restore, and adopt nothing".

## The rule

Each start order has a label with its scheduler's epoch, which the agent keeps and repeats in its inventory. A share from another epoch is told to stop as for a requeue. The cluster is *closed*, with no node free, until
every agent has been heard with nothing old, has been declared dead, or is past its fence. The parent releases each old attempt likewise, and keeps its earlier workflows out of a cluster's queue until nothing old is left there.

- A run that the rows have ends by the usual verdict, so one that completed during the outage has completed.
- Any other is reported by the share with its script. The job is charged, and held apart if the run may have done its work.
- A job that the backup lacks goes into the history with its bill and key. Its dependents wait for their owners, since a cancel would lose a healthy scheduler's jobs.
- Data that has gone back, and `--trust-disk` after lost writes, begin an epoch in the running scheduler.

**Why the whole cluster is closed.** A silent script may be using any node that it once had, and only the lost rows said which. Its other shares may have ended and been forgotten.

**Frozen scripts.** A real restore takes longer than the fence, so nearly every script is frozen, and a frozen script gets no grace. But it may be an attempt that a later one has followed, and its save would overwrite newer work.
A later attempt needs an order after that freeze. So agents tell when the old epoch last spoke to them, and a share is thawed for its grace only if it froze after that.

## What it costs

Restoring one scheduler stops its running work, which used to go on in most cases. A job that the backup lacks must be submitted again. One that completed during the outage, and was waiting at the backup, must be settled by its owner.
A silent machine idles its cluster for 12 minutes, where it used to hold back only the backup's scripts. A restore follows the loss of all of a group's disks, and a whole restore always stopped everything.
In return one rule covers every kind of job, on both kinds of restore.

## What we got wrong

| Guess | What showed it |
| --- | --- |
| A closed cluster's nodes can count as down | `tutti up` waits for those, and failed |
| A stop as for a requeue needs no more thought | That runs a job again however it exits. One that exits with 0 in this grace may have finished, so it is held apart, as after a preemption |
| A job that had started no longer needs its dependencies | Its predecessor may be released and run again, and the two then ran side by side. It now keeps them, and their failure no longer cancels it |
| A forgotten piece has ended | It is in its grace, and its service was stopped at once |
| The parent can wait for old epilogs before it clears a cluster | A guest's epilog waited for the clearing. The explorer found that deadlock |
| The parent can stop an old workflow before it has heard of it | One whose work had completed lost its service, and was held |

G24 was a wrong reason and a wrong judge. The task waited for an array that the restore had lost, as it should, but said that it could never start. A second restore can bring that array back, so it now says that it is lost.

## Two seeds that still fail (E103)

Of about 500 fresh seeds with a restore, these two remain. The second one's panic ended the last batch at 194 of 400.

- **4672517667474000111.** A workflow is cancelled at its home while its host's parent is lost. It runs 12 s more, until the restore stops it, but its home's bill ends at the cancel.
- **0x49100000864945** made the judge panic, [until the record knew a singleton by its number](bugs/bug-A30-explorer-panics-on-a-lost-singleton.md).

## What no rule can mend

**E7.** A workflow that waited, a finished one's bill and a reservation are only in the parent's log. Take two sites with one backup, of which only the first makes a reservation far ahead or a held workflow before its disks burn.
What survives is the same in both. Only [a copy of the log](a-copy-of-the-log.md) can change that, so this stays open until there is one. That copy, if it is in doubt, is an old backup to this rule.

**E9.** If every folder of a site goes back, all that it can read and hear is what a site that was switched off at that moment would. That one must run its queue after a power cut with no admin, and this one must not.
The same holds for one group while all that remember more are away. What could be mended is the window: a cancel or a hold is now told to a neighbour in the batch of its answer. A job's end is still told within 2 s, since a message for each would cost every busy site.

**E55** has [the same argument](bugs/bug-E55-restore-forgets-a-revocation.md) as before. **E12** stays open: a closed cluster waits for a silent machine's fence, so a job without one would keep it closed until its limit.
