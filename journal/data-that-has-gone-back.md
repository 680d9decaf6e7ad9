# Noticing data that has gone back

## The problem

A tester, which is a model, flipped one bit in the last block of a lone replica's log. The site started without 12 acknowledged jobs, and gave their ids out again.
Pebble looks for proof of a sync only in later blocks, so it took the damage for a torn end. The manual admitted two relatives: an old `data` folder in a group of one, and
a whole group's first folders copied again. In all three the folder is sound in itself, and lacks its last writes.

## Options

| Option | Verdict |
| --- | --- |
| Scan the log's last block for sound records after the damage | Misses damage in the last record, a log that is cut or gone, and old copies. It also needs Pebble's format. Not built |
| Pad each write to a block, or flush at a clean stop | 32 KiB a write, or nothing after a crash. Not built |
| Other schedulers remember how far this one had come | A cluster must work without its parent, so it would hear only after it had served, and a wrong memory would stop a sound group. Built later, only to warn |
| A tally: a file beside the folder with the number of the last synced write | Chosen |

Data that is behind its tally is treated as an empty disk is: it neither votes nor stands until it has heard a leader. So one such replica catches up as before, and a majority stays down until `--trust-disk`.

A write of 300 bytes took, in microseconds, in three runs on a machine that other tests shared:

| No tally | Written, as in a group of three | Synced, as in a group of one |
| --- | --- | --- |
| 222, 204, 251 | 188, 283, 305 | 274, 345, 388 |

## What failed

- The first plan wrote the tally from the start. A replica that began on an unmounted disk would then have outrun its real data. It is now written only once the group has a leader.
- A waiting replica saves its clock every 2 s, and would creep past the tally. So the finding is saved.
- A group of three never synced its tally, and a power cut in its first seconds left none. The first write and a clean stop now do.
- Three replicas that had gone back alike logged `recovered`, and gave no reason for having no leader.
- One old folder could stop a sound group for good. If it had an entry that was never committed, its log was the best, so the other two would not stand, and it would not either.
  It now takes part once a majority report whole data.

## What nothing can see

If the tally goes back too, as with a snapshot of the machine or a process's whole folder, a group's disks are exactly those of one that was switched off at that moment. With its parent out of reach, which it must survive,
all that it can observe is the same. No default can then refuse the one and serve the other. With the parent in reach it is now noticed late, which is the third option.

Each scheduler tells its neighbours its latest id, as a session opens and 10 s after a new one. One that is told of a higher id of its own warns for a day, and jumps past all that the clock allowed. We use ids and not the log's index,
which a restore begins afresh. It goes on serving, since stopping brings no job back. A cancel or an end that was lost with no later submission is not noticed, and jobs that had run since then run again.

## Beside it

**Two sites of one name.** The folder now has the authority's fingerprint.

**A table that only a compaction fails to read** was reported to nobody, and Pebble tried again until 64 tables had piled up and a write hung. That error now fails the store. It alone would not
free a write that already waits, so no write waits for a compaction any more.

**Format 1** [left no trace](bugs/bug-013-gap-in-a-first-format-folder.md) of lost rows that its log no longer had. Replicas now compare sums of their rows' digests before they join. They have applied different amounts, so each gives
the sum after every entry that it has yet to apply. The last entry that anyone applied is in a majority's logs, so a majority can compare. One that agrees with nobody is filled afresh.
It costs one reading of the rows. A group of one has nothing to compare with, and its folder is the same as a sound one that never had those rows.
