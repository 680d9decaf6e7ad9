# Carrying envelopes between processes

## The problem

A workflow's answer takes several trips between processes, and a cluster may have 6,000 agents. The cores want a
`Send` that never blocks and a sender that cannot be forged. They do not want delivery: Raft and sessions repeat what
matters. Each replica should have one port.

## Options

Both were timed with a 204-byte message sent there and back on loopback, three times each, on a busy machine.

| Option | Round trip | Allocations |
| --- | --- | --- |
| A stream in both directions over HTTP/2, which a Connect stream would be at best | 96-119 µs | 5 |
| Length-prefixed frames directly on TLS | 20-22 µs | 2 |

We took the frames. ALPN picks them out on the API's port, and the connection then leaves HTTP, so a listing cannot
hold up a heartbeat. With queues and protobuf, a round trip was 40-69 µs, and 1.7-3.4 µs an envelope with 1,000 in
flight (`BenchmarkEcho`). Each pair has one connection, and the kernel watches it with keepalives and
`TCP_USER_TIMEOUT`. A replica that returns is dialled after 57-64 ms on average (`BenchmarkReturn`).

A closed connection is passed on as a hint. With 6,000 agents, a killed leader was replaced after 0.87 s without it
(one run), and after 0.19-0.50 s with it.

## What 6,000 agents showed

`BenchmarkAgents` said that they were cheap: 58 KB for both ends of a connection, and 36-56 ms to reach all and hear
back. `BenchmarkFailoverAtT`, with real agents and replicas, found what that had hidden. It starts one workflow on every
node, and kills the leader 2.2 s, 1.95 s or no time before T. All runs shared a 32-core machine whose load was 45 to 100.

**Overlapping dials fed on themselves.** So that a lost SYN costs no second, a new attempt began without waiting for
the last. When 6,000 agents dialled at once, attempts were slow, so there were more of them: three replicas logged
13,000 abandoned connections. Only replicas overlap now. Agents of a large cluster spread their retries, and failed
handshakes are logged once a second.

**A kill just after arming began sometimes lost the start.** Nothing started, and the workflow was promised again, so
no promise of safety was broken. The new leader had logged one batch of 2.8 s.

| Version | Cores allowed | Starts kept |
| --- | --- | --- |
| a writing goroutine for each connection | all | 1 of 2 |
| the same | 8 | 0 of 1 |
| without agents' overlapping dials | 8 | 0 of 1 |
| and four writers for all agents | 8, 7, 5 | 1 of 3, 1 of 1, 0 of 1 |
| and the fleet's timers run once for each batch (not kept) | 8 | 3 of 3, at a load near 45 |
| or instead a rest between reviews of a wide run | 8, 5 | 1 of 2, at loads of 46 and 76; 1 of 1 |

Our first guess was that the loop, each time that Go preempted it, waited behind 6,000 runnable writers. So a pool writes
now, and a write that stalls for 10 ms gives up its place. We kept it, because the leader's peak fell from about 360 MB
to about 295 MB, and it is no slower. But a batch of 2.6 s came back.

A profile of such a batch showed the cause, and it was not in the transport. Each agent whose session ended made the
fleet review all 3,000 shares of the run. Running timers only once for each batch cured that, but would let the planner
take a spare node before a hold that needs it. So instead a run on more than 64 agents rests between reviews, for 10 µs a
share. On 8 cores the longest batch after the kill was then 0.3 s.

**This is not settled.** A start was still lost at a load of 76. The workflow needs every node, so one late agent sinks
it, and we have not run it on a quiet machine. One further run passed only because no start had been promised, which the
benchmark now refuses. The kills at 2.2 s and at T kept their starts in all three runs, which were of the first version.

An idle leader of 6,000 agents uses 1 to 2.3 cores, for 15,000 heartbeats a second each way. The agents have the other
end of each to handle, so these runs were short of processors.

## A wrong turn

Two runs with the pool lost every agent at the moment of the kill, and we suspected the pool. The launcher was at fault.
It starts each process from a locked thread, because `Pdeathsig` follows the thread, and it left that thread locked, so Go
ended it with the process. The benchmark had happened to start its agents from the same thread.
