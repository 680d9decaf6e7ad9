# Copying all the rows

## The problem

Refilling a replica, a backup and a restore each copy every row. At 100 million jobs that takes long, and during a refill the group is one fault from an outage.
`go run ./benchmarks/age -replicas 3 -finished N -copies` times all three, checks the history afterwards, and probes the disk and one TLS connection.

With 500,000 finished jobs, or 287 MB of rows, three runs on 32 cores gave 42 to 63, 38 to 52 and 19 to 27 MB/s. The disk wrote 385 to 1,800 MB/s, and the connection carried 707 to 1,133. The goal is half of that.

## Changes

| Copy | Before | Now |
| --- | --- | --- |
| refill | One chunk at a time: read, send, decode and sync in turn | Four chunks in flight. A fetch is a receipt, or else starts them afresh, so the messages are as they were |
| refill, restore | Each row went through Pebble's log, memtable and compactions | Up to 32 MB of ordered rows become tables side by side, which Pebble ingests |
| backup | A message for each row, a file of raw rows, and then deflate on one core | Rows are encoded as they are read, and compressed with zstd on four cores as they arrive |
| restore | Inflating, decoding and saving in turn | Each overlaps the others |

The changes were timed only together, and only once: 156, 250 and 111 MB/s on four cores, where the disk wrote 1,961 and the connection carried 1,141. That misses the goal.
Those 854 MB were larger rows, from before scripts were kept as differences, so they cannot be compared with the figures above. In the runs that were meant to compare them, the new program never started, for a mistake in our script.
[Later runs in turn](figures-before-the-last-timing.md) had the same 100,000 jobs, which are now 75 MB of rows and were 770. Most of their gain is that, and such short copies say little of the rates.

Earlier programs cannot read the new files, and the new one reads theirs.

**Two traps, found by reading.** An ingested table is ordered before its write's batch, so rows that follow a clearing of the spare shelf must stay in that batch.
And the chain of writes cannot show that damage to the manifest has dropped a table, so each ingestion carries a number that the saved state repeats.

## What is left

One goroutine still scans the leader's rows, and a restore reads the file once to check it and once for each replica. Sending Pebble's own files would do no work for each row, and is the likely way to the goal. It was not tried.
