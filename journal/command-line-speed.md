# How fast the command line can be

## The problem

Two targets depend on the command itself: 2,600 submissions a second from 16 command-line clients, which is about 6 ms
for each process, and a listing of 40,000 jobs in 100 ms. The first is missed by a factor of three, and the second by 7%.

All figures are from a quiet 32-core AMD EPYC virtual machine, against Harrowgate with three replicas, fsync and TLS.
Each is the median of three runs. Jobs had 800 uneven owners and 1 to 128 nodes.

## Submitting

We expected the TLS handshake to be the cost. It is starting the process. Sixteen loops ran each command:

| Command | A second | CPU for each |
| --- | --- | --- |
| an empty Go program | 4,118 | 2.7 ms |
| `tutti version` | 1,407 | 11.1 ms |
| `tutti submit` | 866 (784 to 898) | 15.2 ms |
| without the post-quantum key share (`GODEBUG=tlsmlkem=0`) | 900 | 14.7 ms |
| over HTTP/1.1 (`GODEBUG=http2client=0`) | 906 | 14.6 ms |
| with `GOMAXPROCS=1` | 769 | 13.6 ms |
| all three | 767 | 12.2 ms |
| a second program with only the users' verbs | 1,096 | 11.0 ms |

So reading the credential, the handshake and the call cost 4 ms together, and 11 ms are gone before they begin. On a
busy machine, `GODEBUG=inittrace=1` showed 5.6 ms and 1 MB of package initialisers, against 2.0 ms and 0.2 MB in the
smaller program. Most of the difference is what Pebble and Raft import: Prometheus, Sentry and protobuf descriptors. No
single package takes much over half a millisecond. A static build (`CGO_ENABLED=0`) was no faster.

We changed none of these. The TLS and HTTP gains are about the size of the spread between runs, and one of them gives up
protection. A second program gains 27%, ends "one binary", and still reaches only 42% of the target. Running a verb from
an early `init`, before the heavy packages, could at best match that program, and rests on the order of initialisation;
we did not try it. Reaching 6 ms here seems to need a client that links neither protobuf nor `net/http`. Anyone with
thousands of jobs has `SubmitBatch`, which took 40,000 in 1.2 s.

Slurm's 1,300 a second was not measured again beside these runs.

## Listing 40,800 jobs

| Version | Table | JSON |
| --- | --- | --- |
| one goroutine sorts, formats and prints | 163 ms | 269 ms |
| sort copies of the keys; format chunks of 2,000 side by side; skip the escape scan for plain ASCII | 123 ms | 132 ms |
| also lay out the lines side by side, and pause the collector | 107 ms | 113 ms |

A profile led to the second row. Sorting through pointers cost about as much as decoding, and looking for control
characters in the JSON cost half as much as encoding it. With `--no-estimates` the last version takes 77 ms. The first
listing after the queue is filled takes 150 to 175 ms.

## What went wrong

Connect's client refuses a response over 4 MiB unless told otherwise. Basalt's part of this queue is 2 MB, so nothing
here noticed. A run with 400,000 jobs did. `TestAListingMayBeLarge` now covers it.

## The second handshake

Profiling a listing, we fetched replica 1's profile and found it idle: it did not lead. A new command always began at replica 1,
so two times in three it shook hands with a follower, was redirected, and shook hands again. `tutti show` took 18.1 ms on a cluster
led by replica 2, and 13.6 ms on one led by replica 1 (200 runs each, on a busy machine). The first table above had not controlled for this.

| Option | Verdict |
| --- | --- |
| Let the follower relay a client's first call | Not built. It needs no state, but a relay to a paused leader hangs where the client's own watch cannot see it, and long listings would be copied twice |
| Have replica 1 lead when it can | Not built. It costs elections, and puts every group's leader on one machine |
| Note the last leaders in a file beside the credential | Chosen. A wrong note costs what every command used to. It also ends the 230 ms that each command lost while replica 1 was paused |

Two smaller changes came with it. Only the verb that was asked for is built, which saves 90 of 1,060 page faults. A cluster
lists its jobs in order of id, where it had spent 8 ms sorting them.

## A second look at the short commands

A profile of 200 runs of `squeue -j`, in a program with only Slurm's commands, is flat. Page faults are a quarter of it, and waking and
parking threads an eighth. Package initialisers are 12%, the runtime's own start 10%, the handshake 9%, the credential 3% and the
service's descriptors 2%. An empty Go program takes about 3 ms, and half of Slurm's `scancel` is 2.5 ms. So no Go program can meet the
target for one short command, and the question was how much can be had cleanly.

The first three rows are from `benchmarks/slurm-commands`, as in [the figures](figures-at-format-3.md#other-commands). The rest are from 100
alternating runs on a crowded machine.

| Option | Result | Verdict |
| --- | --- | --- |
| One program, as it was | `sbatch` 18.4 ms (17.2 to 18.7), and 618 a second (568 to 621) | |
| A newer Prometheus client, which drops the old protobuf library and its eager descriptors | 15.8 ms (15.6 to 18.2), and 814 (597 to 832) | Kept. The host was busier in the first row's runs, so most of that gap is not its doing. By itself it saves 90 of 1,160 page faults, and 0.4 to 1 ms. In four even runs of `benchmarks/commands`, `show` went from 17.0 to 16.4 ms and submissions from 748 to 751 a second, both within the spread |
| Also `tutti-slurm`, with only Slurm's commands | 12.2 ms (12.1 to 13.8), and 1,015 (820 to 1,078) | Kept, in the package. It won by 3.4 to 4.4 ms within each run |
| `GOMAXPROCS` of 1 or 2 | 1.6 or 1.0 of 16 ms | No. Only the environment can set it in time, and listings need the cores |
| HTTP/1.1 | 1.3 of 16 ms | No. The client finds a dead connection by HTTP/2's pings |
| A small `tutti` that starts the full one for other verbs | Not built. It would gain what `tutti-slurm` does | `go install ./cmd/tutti` must give the whole product, so there would be two different programs of one name |

Last time we turned a second program down because it ends "one binary". This one does not: `tutti` is still complete, and the package's
links merely lead elsewhere. Tools that submit thousands of jobs call `sbatch`. `srun` stays with `tutti`, since it starts its own program as a watchdog.

A wrong guess: the static build seemed 3 ms slower than the dynamic one. A plain copy of the same file was not. A file as the linker
wrote it was slower to map than its copy, so we now time copies.

## Folders in a long listing

`scontrol show job` and an admin's Open OnDemand listing made one `Get` for each job. With real scripts and environments on one cluster
they took 7.1 s (6.2 to 7.6), close to the 8 s at which a command gives up. They now take 0.3 s. The leader's peak memory was 188 to 189 MB, and is 184 to 192.

| Option | Verdict |
| --- | --- |
| Keep the paths in the job's own row | Not built. Every replica would hold them in memory, up to 16 KB a job, and finished jobs would need another way |
| A flag on `List` and on `History` | Not built. Both would need it, and one goroutine would read for jobs that the command then filters out |
| `Details`, for 1,000 ids, which reads the scripts' rows off the loop | 590 ms more than a plain listing, on a crowded machine. It read 200 MB of environments to find 40,000 folders |
| The same, from a short row that is saved beside the script | Chosen. Jobs from before that row are still read the long way |

`Details` also serves dependencies, folded arrays and workflows' pieces, which each took a call too. With the calls gone, over half of the
client's time went on `getpwnam`: twenty goroutines looked up each new user at once. They now share one lookup.

A limit of 1,000 ids did not bound the answer. An ensemble's paths are stored once and given for each task, so a submission of 1 MiB made
an answer of 1,001 MiB, and one user may have 16 such calls running. An answer over 8 MiB is now refused, and the client asks for half as many.
Pages would save those tries, but a caller that ignored them would take the missing jobs for unknown ones.

## History and the queue

`history` now sorts and lays out as `queue` does, which took 100,000 jobs from 425 ms (422 to 446) to 315 (297 to 320). `usage` did not change. The
rest is six pages in a row from the largest cluster, each decoded by one goroutine there and one here. Reading pages side by side needs a
change to the API, and was not built. `queue` had nothing left over 15% but decoding and page faults, and is as it was: 108 ms (96 to 110) before and 109 (98 to 111) after, which misses the target.
