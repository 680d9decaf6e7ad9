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
