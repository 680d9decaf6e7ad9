# Letting finished jobs expire

## The problem

Finished jobs were kept for ever, at about 5 KB each. A centre that runs 44 million a year needs to bound that. But five things lean on a finished job's row:
bills, the answer to its id, dependents that learn of its end from the archive after a failover, its key, and late corrections of its charge.

## What is left of a job

These were reasoned about. Only the chosen ones were built.

| question | option | verdict |
| --- | --- | --- |
| How is an expired id told from one that was never given out? | Everything below a watermark | Wrong for the gaps that a restore and Slurm's ids leave, and for jobs that a restore lost |
| | A byte for each job number, with the final state | Chosen. A block of 1,024 compresses to nearly nothing |
| What does a dependency on an expired job do? | It is refused | Then every race between an expiry and a submission on another scheduler must be closed, and a restored dependent could never be let in |
| | It goes by that byte | Chosen. No dependent's fate rests on the rule that named jobs stay |
| What does a repeated key do? | Keys expire with their jobs | With a short `keep`, a retry through one outage would make a second job. That breaks promise 3 |
| | Keys stay as they are | About 70 bytes a job, and the user's text |
| | A 12-byte digest stays, with the id and state | Chosen. It cannot tell whether the repeat is the same job, so it is refused with both |
| What do bills keep? | Sums by the quarter hour, which suits every time zone | `usage` begins 30 days ago by default, at any millisecond, so it would have to round or refuse. At 1,255 jobs in a quarter hour, we reckoned 6 bytes a job |
| | The whole [ledger](a-ledger.md) | Chosen. It is about three times that, and needs no rule |

So `keep` does not bound the disk wholly. The records of keyed changes and of refused keys also stay, as they did.

## Which jobs stay

- **Named ones.** A dependency that has been met leaves no trace at the job's own scheduler. Saving one there would cost a write for each dependency and a
  message at each dependent's end. Instead a round that has found something old asks every other scheduler, and waits for all. A submission's probe spares its jobs from a round that is under way.
- **Those that may be corrected.** A child knows these from its runs. The parent knew only of requeued attempts: once a cancelled workflow's fence had passed, nothing
  of its own said that a cluster still awaited the machine. Asking the links would fail for a partner that is away for good, so it now saves a row in just that case.
- **Tasks,** until their array is old, since its row has their script.

A job's age counts from its last correction. It first counted from its end, and then a correction could be made and removed within a second, unseen by any export.

A round saves no cursor. It reads the jobs in order of id, up to the highest that the ledger has before the cutoff. A cursor in time would need a list of the
jobs that stayed, and a rule for clocks that are put back. The price is reading again the jobs that were unfinished at the cutoff, which are at most one queue's worth.

## What the tests found

- The audit's new rule on named jobs failed in the explorer's 31st seed with `keep`: a cluster's new leader did not know what its loaded jobs named. It is now a planted bug.
- The ledger first had the letter of the replica's own row of layouts. Every unit test passed, since their host has no such row, and every seed failed.
- The outside check's first run with `keep` failed one rule 187 times: it took "expired" for no answer at all. That rule now leaves such answers to the three new ones, and the same record passes.

## A second reading

The outside check let any finished job be absent after a restore, if jobs expire. It now asks for each by id, and takes only the answer that it has expired.
On a crowded machine it failed six rules, because it read ends one at a time and fell behind expiry. None of those that it missed was under 31 s old, with a keep of 30. It now reads them side by side.

`tutti export` waited for ever for a scheduler that was away. It now gives up after a silence.
