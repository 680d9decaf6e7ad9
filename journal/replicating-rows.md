# Replicate rows, and hold outputs

## The problem

The starting design replicated commands: the leader proposes, and every replica's state machine checks and applies. That
splits each core in two, and makes the applying half deterministic across machines and versions for ever. We chose instead to
run the core only on the leader, and to replicate the rows that it changes. Command replication was not built, so there is
no measurement of the two side by side.

The price is that the leader's memory runs ahead of the log. The host has to make sure that no one can tell.

## What we do

- A batch's changes are one log entry. A batch over 512 KiB is cut into several, and applied only with its last. The empty
  entry that opens each term throws away an unfinished one, so a batch of any size is atomic and no message is large.
- Sends and replies wait until every earlier change has committed in this term. A leader that is deposed drops its scheduler
  whole, so nothing is ever undone.
- A reply must also know that no other leader had taken over. If its batch wrote, the commit proves that. If not, the batch
  makes one ReadIndex round. Sends have a queue of their own, so a storm of queries delays no start.
- Witnesses ride in the entry, and every replica records them. A leader that dies just after a commit loses none.
- One synced write is under way at a time, off the main goroutine, and whatever gathers meanwhile is the next. Applied rows
  share the next log write and cost no sync. Because there are no unsynced writes, what survives a crash does not depend on
  Pebble's goroutines, and a seed repeats exactly.

## Numbers

`go test -bench Commit ./internal/replication/replica`: three replicas in one process, real disk, no sockets, on a 32-core machine that
had a load of 12 to 17 from other work.

| clients | commits a second | p50 | p99 |
| --- | --- | --- | --- |
| 1 | 1,200 | 0.8 ms | 1.9 ms |
| 16 | 8,000 | 1.8 ms | 4.9 ms |
| 256, for 150,000 jobs | 32,600 | 7.4 ms | 19 ms |
| 256, for 1,000,000 jobs, 8 MiB cache | 24,300 | 9.4 ms | 25 ms |
| 256, for 1,000,000 jobs, 32 MiB cache | 35,700 | 6.2 ms | 22 ms |

The first three rows also had the 8 MiB cache. In the last, the three replicas together peaked at 245 MiB.

On real processes with 26,000 live rows, a killed leader's successor was elected after 0.9 s and serving after 1.1 s. With all
three killed, the group was serving 0.4 s after they started. In virtual time with 40 ms round trips, the slowest of 500
failovers took 1.3 s.

With 239,000 live rows, on a machine with a load of 44, the new leader took 1.6 s to load them, so a failover took 2.5 s and
missed the 2 s goal. Waiting less for every leader would cause needless elections. But a killed process closes its connections,
so a follower that sees this waits 0.25 s, not 0.9 s. A machine that stays silent still costs the whole wait.
[Late resets](finding-the-leader.md#losing-every-leader-at-40-ms) needed more.

## Wrong guesses

**An 8 MiB block cache is enough for Bloom filters.** Checking a submission's key took 30 of the leader's 41 µs for each job,
much of it in file reads. Pebble takes its memtables out of the cache, which left none. At 32 MiB the check took 14 µs. Pebble's
`Get` also skips the last level's filters. One iterator that uses them, kept between writes, cut the check from 13 to 7 µs
(two runs each of 400,000 jobs). The table is from before that.

**Doubling the wait for votes copes with slow disks.** With one-second syncs, two survivors elected no one in 15 s: each
campaign timed out before the other's vote was saved. A candidate now also waits twice as long as its own last write took.

**Fixed turns make split votes a thing of the past.** Replicas campaign 150 ms apart, in order after the last leader. One seed
in about 6,500 had no leader for 28 s. A restarted replica did not know who had led, so it took the same turn as another, the
third was empty, and the two doubled their waits in step. A second try now goes by replica number, and later ones add chance.

**A write's time can be read when the loop hears that it is done.** A leader resigns if its disk is far slower than the others'.
Timed that way, a leader busy with 300 ms batches looked like a slow disk and resigned. The time is now read where the write ends.

## Pebble's errors

Pebble answers a failed write with a panic or a fatal log call, some of them on its own goroutines, where nothing can recover.
So it never sees one. A wrapper around the file system keeps the first error, then drops every change and reports success. The
store checks the wrapper after each commit. The folder is left as a crash would leave it, which is a case that already works.
