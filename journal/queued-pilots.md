# Reserving, queueing, or a mix

## The problem

On busy, real Slurm a workflow had waited 1.6 to 2.0 times as long as its slower piece, while plain pilots that waited for each other scored 1.07.
And a plain account may not reserve at all. So we built queued pilots, and a mix, and played them beside reservations.

## The designs

| Name | What it does |
| --- | --- |
| reserve | The bridge as it was, with a shorter wait at the gate. |
| queue | Each pilot is an ordinary job. One waits at its gate for as long as its part has waited, then leaves, and returns when its partners are expected. |
| wait | The same, but a pilot leaves only when its job's time or an hour runs out. |
| mix | A part queues for a minute, or for as long as its pilots are at their gates. A late one then reserves. |

The last two are switches in the commit "Try a mix of queued pilots and reservations, with switches for each rule": `X_MIX=60`, and `X_PAT=100000 X_YIELD=100000`.

Each row is `go run ./benchmarks/busy-slurm -seeds 20`. The ratios are of waits, over those with no coupling. No row had a late start.

| Load | Design | Workflows | Wide ones | Ordinary jobs | Points lost | Points idle | Calls a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `short` | **reserve** | 0.95 | 1.03 | 1.01 | 1.0 | 0.4 | 6.9 |
| | mix | 1.07 | 1.13 | 1.06 | 1.4 | 1.4 | 6.4 |
| | queue | 1.17 | 1.14 | 1.04 | 1.3 | 1.4 | 0.9 |
| | wait | 1.11 | 1.10 | 1.03 | 1.7 | 1.7 | 0.9 |
| `low` | **reserve** | 0.84 | 0.82 | 0.93 | 0.8 | 0.2 | 5.0 |
| | mix | 0.91 | 0.90 | 0.99 | 1.5 | 1.0 | 5.0 |
| | queue | 1.29 | 1.18 | 1.09 | 3.0 | 3.3 | 0.5 |
| | wait | 1.30 | 1.23 | 1.31 | 5.1 | 5.5 | 0.4 |
| `hours` | queue | 1.20 | 1.18 | 1.00 | 0.3 | 0.5 | 0.1 |
| | wait | 1.09 | 1.07 | 1.03 | 0.6 | 0.9 | 0.1 |
| `wide` | queue | 1.31 | 1.33 | 1.07 | 2.2 | 2.0 | 0.4 |
| | wait | 1.17 | 1.21 | 1.06 | 2.0 | 2.2 | 0.4 |
| `opposite` | queue | 1.11 | 1.10 | 1.08 | 2.0 | 2.1 | 0.5 |
| | wait | 1.29 | 1.30 | 1.25 | 4.9 | 5.0 | 0.4 |

There was no time to play reserve and mix on the last three loads, or any of them on real, busy Slurm. The simulator has been 12% too kind to reservations.
Some workflows had not started by the end: with queue, 5 of 414 on `hours` and 9 of 540 on `wide`, and with wait 5 and 6, and 2 of 458 on `opposite`.

**Reserving stays the way for root and an Operator,** and queueing is for a plain account. We had expected the mix to win, since the old figures made reserving look bad.
But the baseline of 1.24 came from five seeds, and was 1.02 on twenty. The mix pays for an idle pilot first, and then for a reservation too.

Queueing misses its goals: a ratio of 1.2 on `low` and `wide`, and half of wait's idle time everywhere but on `opposite`. A pilot that leaves loses its age, and Slurm's estimates are too poor to time its return.

## The rules of queueing

| Change from queue, on `low` | Ratio | Points idle | Never started, of 678 |
| --- | --- | --- | --- |
| none | 1.29 | 3.3 | 0 |
| No pilot yields to an older workflow | 1.34 | 3.8 | 7 |
| A quarter of the patience, and at least a minute | 1.36 | 2.5 | 10 |
| A returning pilot insists on a quarter as much time to wait | 1.29 | 3.3 | 1 |
| A returning pilot is expected after its last wait, and not at Slurm's estimate | 1.30 | 3.3 | 0 |
| Leave after a minute if the partners are not expected within twice the patience | 1.30 | 1.9 | 4 |
| The same, but never for partners within 20 minutes | 1.31 | 2.2 | 14 |

The last two looked like a gain, and met the goal for idle time. But the first took `short` to 1.26, and the second took `hours` to 1.32 and its wide workflows to 1.42. So neither stayed.

## What the explorer found

- A piece that had left was never submitted again, because its partner's start was always one lead time away. An estimate that keeps its distance now counts as near, and no estimate defers a piece for ever.
- The parent renumbers a workflow's alternatives whenever it prefers another. Each time, the pilots lost their places. A withdrawn part's pilots now stay for a second, for its successor.

## The fixed cost

A start waits 6 s for Slurm to save its pilots, and then took 2 s to arm. Those now overlap where scans are quick. That took `short` from 1.02 to 0.95, and the time from a reservation's beginning to the scripts from 12 s to 10.
On idle clusters a workflow starts 7.8 s after its submission. Dropping the wait would save 4 s more, but a crash of Slurm could then leave a piece's end unknown, so we did not build that.

## T51-1

A `job_submit` plug-in could hold the bridge's jobs, move them, or drop their reservation, and the workflow then waited for ever. The driver already read each new job back for its name, and now checks those too.
A move is refused only if the new partition has other nodes, since many sites route jobs by their limits. Slurm names each of its own limits, so a refusal that names none now counts as a plug-in's, and fails the workflow after 10 minutes.
Real Slurm has tested the hold and the dropped reservation. The other two have only unit tests.
