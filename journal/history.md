# Searching finished jobs

## The problem

`sacct`, `tutti history` and `tutti usage` ask for the jobs that ended since some time, often for one user or one name.
Snakemake asks every 40 s. Finished jobs were already on disk, but keyed only by id, and the first release had stored them so.

## Options

We built one of these, and reasoned about the others.

| option | cost for each finished job | stored data |
| --- | --- | --- |
| an index by end time, and another by user | two more rows, which every replica keeps for ever | needs a migration through Raft, before which the answers are short |
| scan from the oldest id that was unfinished at that time | none | one held job makes every search read everything after it |
| a mark for each 256 ids, with their last end | one small row, overwritten | a block with no mark is read, so old data needs no migration |

The marks won on the last column. A straggler costs one block, not the rest of the archive. There is no index by user.
Instead a row is decoded only if its bytes contain the user, account and name that were asked for.

## Details that mattered

- The search reads a snapshot of the disk on another goroutine. Applied rows reach the disk lazily, so a search first waits
  for them. Without that, a job that had just left the queue would be in neither place.
- A cancelled job leaves the listing at once, but stays in the live table until its nodes are free, up to 5 s. That was a
  second gap, found by reading the code. It is now archived at the cancel, and again at its end.
- Jobs only ever move from the queue to the history, so a client that asks in that order needs no joint snapshot.
