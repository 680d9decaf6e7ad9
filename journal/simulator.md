# The simulator and the explorer

## The problem

One simulator has two jobs that pull apart. An admin wants a saturated Harrowgate day in two minutes, and a year-long log in seconds. A
hunt for bugs wants every heartbeat, fsync and election. Neither may use a second scheduler.

## Two modes

| Option | Verdict |
| --- | --- |
| Always run Raft and sessions | Ten minutes of Harrowgate, with work compressed tenfold and 21 faults, took 129 s. A year of heartbeats is out of reach |
| Run everything, and skip time when all is idle | Every layer with a timer would need a notion of idle. Not tried |
| Wire the cores straight together when the trace has no process fault | Chosen. KTH-SP2, 28,481 jobs over a year, took 2.6 s with its uncoupled twin. A Harrowgate day took 97 s, of which the child's passes were 83 |

Those times are from a loaded machine, before the passes were tuned. A test plays one trace in both modes, and compares the starts.

The backlog was first taken one line at a time, with a planning pass for each: 9 s for 40,000 jobs. Only the early lines can start at
once, so later ordinary jobs now go 100 to a batch. Lines are a nanosecond apart, or a workflow and an ordinary job would tie on submit time.

Pebble passes unsynced writes on from its own goroutines, so what survives a kill would differ between runs. A simulated kill therefore drops
them all, and a full disk fails only syncs. With that, 300 seeds played twice on a loaded machine gave the same records.

## What a seed costs

We aimed at 0.1 CPU-second, and missed: it is about 0.2. Collecting garbage less often took it from 0.24 to 0.18, and longer faults and jobs
put some back. The profile is flat. Opening Pebble is 18%, and nothing else stands out.

## Planted bugs

The explorer passed 9,998 of its first 10,000 seeds once the early bugs were fixed. That said less than it seemed to. With bugs planted one at a
time, four survived 538 seeds: a stale read, go without a deadline, a lease that never ends, and the whole lease granted at once.

| Why they survived | Change |
| --- | --- |
| All queries came from one client, which followed the new leader at once. An isolated leader could not be reached | Each user finds leaders alone. A new cut lets clients through. A job is submitted and polled through failovers |
| Jobs ended, and faults healed, before a lease or a deadline mattered | Longer jobs and faults. 15% of seeds only besiege the start gate |
| The audit lets a cut excuse a partner that lives on, so the whole lease still survived 4,000 seeds | The explorer checks the gap between leases itself |

| Planted bug | First failing seed |
| --- | --- |
| answers before the commit | 3 |
| site time is the wall clock | 2 |
| no fsync | 5 |
| backfill ignores reservations | 6 |
| sessions deliver out of order | 15 |
| whole lease at once | 27 |
| priority is reversed | 45 |
| orders before the commit | 62 |
| old disk is trusted | 398 |
| lease never ends | 706 |
| go without a deadline | 764 |
| holds outlive their link | 926 |
| requeue beside a live attempt | 1,215 |
| stale read | 1,476 |

The numbers shift with any change to the code. The last six show that the 120 seeds in `go test` are a smoke test, and no more. The wall clock
is caught only by luck, as a busy loop. We also planted "go when any part is ready". It survived 4,000 seeds, and we took it off the list: go
reaches only the parts that are ready, and the leases deal with a lone piece, so by our reading it breaks no promise.

## What it found

| Found | Cause | Fix |
| --- | --- | --- |
| A running job was shown as pending, for 5 s and more | It counted as running only once all its agents had reported | It is running from its launch |
| A job that lost a node 0.6 s before its limit ended as a timeout | Its other shares decided before the loss was known | A timeout waits for every share, as completion did |
| A hold outlived the 30 s bound | Its agents were cut off just after go, so it heard of neither a start nor an end | It is released when its start window closes |
| A completed workflow ran again (1 in 15,312 seeds) | A child that was cut off from everyone wrote its piece off | A child that hears no one waits up to 15 minutes |
| Site time was wrong after a blackout | Three faults in the vote: see `site-clock.md` | |
| False double bookings and promises in the record | Merged run lines stretched over the next use of a node. A retried submission showed the real start as a promise | Lines split, and each side gets half of a gap |

One check of ours was wrong. Seeds that lose one scheduler process may give up a start only to admin priority, but the audit blames any nearby fault
first, so priority was miscounted as loss. The check now audits the record with its faults struck out, and allows nothing unexplained.
