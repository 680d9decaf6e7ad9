# What a copy may replace

A model designed and wrote this. It fixes [Q2](bugs/bug-Q2-a-folder-was-copied-on-to-itself.md), [Q3](bugs/bug-Q3-old-copies-replaced-new-results.md) and [Q4](bugs/bug-Q4-inputs-destroyed-a-checkpoint.md).

## The problem

[A copy](staging-files.md) remembered nothing. It sent all that was below a path, and renamed it over whatever had the name. Testers lost results to that in five ways, with no fault.
Yet a second run must replace the first one's results. So a copy has to know what a file was before, at both ends.

## Where to remember

Only the last was built. The rest is argument.

| Option | Against it |
| --- | --- |
| Nowhere: the newer file wins | It compares two sites' clocks, and `cp -p` and `tar` make new files with old times. It cannot see that two writers have met |
| The parent's rows | A million entries for each copy would go through Raft, and a restore would take them back |
| An extended attribute on each file | NFS 3 and many parallel file systems have none |
| A file in the folder of submission | That may be read-only, and would grow with every `dir` for ever |
| **A folder in the piece's `dir`** | A script can remove it. But it goes when `dir` does, and losing it errs towards keeping files |

The *ledger* has the last version of each file that has crossed, with the sum of its bytes. Tasks on many machines write it with no lock: each adds whole pages, and a copy that finds over 16 joins them.
A version is written before it gets its name, so that a try which is cut does not take its own file for another writer's. It is written again once that name is on the disk, and only then does a result count as home.

A job's *baseline* has a digest of each file in its `stage_out`, at both ends, from when its inputs were copied. With one for the whole folder, a second job's arrival would bless an edit that the first never saw.
It stays open until the job's results are home. That is how other copies know that a changed file is somebody's checkpoint.

`origins.go` says what a run did to each file, and `judge.go` is the one place that decides what becomes of it. [The manual](../docs/staging.md#which-files-are-replaced) has the outcome.

## Files that several jobs could have written

[T66-8](bugs/bug-T66-8-a-siblings-unfinished-file.md) added a third place, at home, for what a doubtful result replaces.

## The property test

`TestNoVersionIsLost` shuffles jobs, arrays, edits, cancels, fetches, cuts and repeated copies over three folders, one of which is home. It runs the real copier on real files, and no scheduler.

| Fix undone | Seeds of 24 that fail | How |
| --- | --- | --- |
| Q2 | 5 | A job in the folder of submission fails for its own file. Q3's fix keeps the bytes |
| Q3 | 23 | An older version replaces a newer one at home |
| Q4 | 10 | A version that only the piece's folder had is destroyed |

Two of 400 seeds found a real fault. An input that was recorded, and never named because its copy failed, made a later result look like its descendant. So that replaced an edit at home.

## What it costs

`benchmarks/staging` ran the old and the first new version by turns, four times each, on three cores of a machine with a load of 60 to 100. The files were in memory, so the ledger's syncs cost nothing here.

| Seconds, least to most | In, before | In, after | Out, before | Out, after |
| --- | --- | --- | --- | --- |
| 1 GiB on loopback | 3.1 to 6.0 | 3.2 to 3.6 | 3.2 to 4.9 | 3.1 to 3.5 |
| 1 GiB at 90 ms | 6.8 to 8.7 | 6.0 to 8.0 | 7.7 to 8.8 | 6.6 to 9.0 |
| 5,000 files of 20 kB on loopback | 0.9 to 1.3 | 0.9 to 1.2 | 0.9 to 1.3 | 1.0 to 1.3 |
| the same at 90 ms | 2.2 to 2.4 | 2.7 to 3.7 | 2.5 to 3.5 | 3.4 to 4.2 |

Only the last row is clear of the noise. By count it is two more round trips, and those of [the smaller window](bugs/bug-D58-2-a-small-copy-was-sent-twice.md).
These were not timed: each job lists its `stage_out` at both ends before it starts, and reads up to 64 MB of it at home. A result that home has already is now hashed at one end, and not at both.

## What went wrong

I saw most of the hard cases while I designed this, and let them go as rare. A tester showed [ten](bugs/bug-T66-the-ledgers-first-version.md) in plain use. The property test had missed them, since its runs only ever write new bytes at a new time.
The lesson was that a baseline which is merely open says little. Only the parent knows whether its job will ever come back.
