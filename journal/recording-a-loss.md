# A loss of data is recorded, and never inferred

A scheduler that goes on without some of its data must [begin an epoch](epochs.md), which stops every running job. So a false alarm loses work, and a missed one runs jobs twice.
The first rule looked for a leap in Raft's terms, and [gave false alarms](bugs/bug-Q37-one-old-disk-stops-every-job.md).

## Options

Only the last was built. The others were weighed on paper.

| Option | Verdict |
| --- | --- |
| Keep the leap, and remove its two known other sources | Any later source of terms brings the bug back |
| A replica notes `--trust-disk` as it starts, and every message spreads the highest note | A needless flag stops all jobs. A note that arrives after the leader has looked begins a second epoch at the next election, days later |
| The vote says that it was cast without data, and nobody saves that | A leader that dies after its first entry leaves voters that are no longer empty, and so no trace |
| **Save the term of such a vote. Candidates take the highest of their voters', and followers take their leader's** | Chosen |

A replica that knows that it has lost data abstains, unless the others' reports cover every quorum. `--trust-disk` waives that, and is the only way to give up a committed entry. So that vote is the loss.
Two voters in one election record the same term. A follower replaces its own record with its leader's, so a vote that elected nobody is forgotten. The leader saves the record in a row, in the batch that begins the epoch, and so does it once.

## What it does not cover

A folder that has gone back whole, tally and all, does not know it. Neighbours and agents still show that by the job numbers and progress that they remember, which is evidence and not a guess.
