# A replica's memory

## The problem

A Basalt replica should stay under 200 MB. It reached 223 MB over a million jobs, and 423 MB once in an hour of faults, for no
known cause.

## The steady state

A heap profile in the million-job run showed 56 MB live. The rest was the collector's headroom (64 MB), Pebble (32 MB) and the
program's own pages (28 MB). So there was no leak to find, and the headroom was the one part that could be cut. The collector now
runs at 40% growth and not 100%, over a larger untouched floor, so that a small heap is collected no more often than before.

Three runs of each, in turn, on a machine of their own (`SEED=111 DURATION=10s benchmarks/harrowgate`):

| | 100% | 40% |
| --- | --- | --- |
| `sustained-far`, peak MB | 129, 132, 129 | 110, 112, 112 |
| its promised p99, ms | 36.4, 34.8, 39.3 | 39.8, 38.9, 35.9 |
| `agree-far`, promised p99, ms | 16.6, 18.7, 19.6 | 19.5, 18.8, 19.4 |
| `submit`, peak MB with 170,000 queued | 289, 291, 293 | 231, 227, 228 |
| its p99, ms | 26, 13, 22 | 20, 73, 15 |

It may cost half a millisecond. The 73 ms run waited twice as long for its host as any other.

## The peak

Nine minutes with 86 faults never passed 131 MB, so the guess that faults as such cause it was wrong. What the hour had, and nine
minutes did not, was a long log. Rolling a follower back behind 30,000 finished jobs reproduced a smaller peak at once: it is sent the log
as fast as it acknowledges it, and each megabyte becomes many once it is decoded. One run of each:

| | the follower's peak, from 161 MB |
| --- | --- |
| 8 MiB in flight | 249 MB (259 in another run) |
| 2 MiB in flight, chosen | 194 MB |
| no warm standby until it has caught up | 179 MB, but a restart is longer by the load |
| 8 MiB, collecting at 50% | 213 MB, from 128 |

With both changes, four runs of a million jobs peaked at 187 to 196 MB.
