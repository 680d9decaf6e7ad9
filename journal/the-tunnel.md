# The tunnel

## The problem

Nodes at one site have no route to another's, and perhaps only one site can dial the other's parent. Pieces must still meet at `TUTTI_LEADS` and `TUTTI_PORT`, through failed gateways, and with no bytes on a leader's loop.
The goals were half the throughput of a direct TLS connection, and under 1 ms more. **Both are missed.**

## The choices

Only the chosen ones were built. The rest is argument.

| Question | Chosen | Instead of |
| --- | --- | --- |
| Where do the ends meet? | At the leader of the home's parent. Two hosts need not be partners | A path between the hosts |
| When is it opened? | By the first connection, as a [visit](looking-inside.md). The home checks the attempt's word, and knows where a restarted piece is | At the start: up to 1,024 tunnels for a workflow that may use none |
| What crosses between the leaders? | A TLS connection for each tunnel. A site that cannot dial asks to be called back | One shared trunk, where a lost packet stalls every workflow |
| Which library? | libp2p's yamux, whose windows grow by themselves, over a tether | QUIC needs a UDP port too. Neither it nor SSH resumes through another gateway |
| Where does a script connect? | A fresh port on its own machine, which its piece's other nodes can reach | A loopback address with the far port's number, which clashes with any program that binds all addresses |

Programs retry until a connection is accepted, and the tunnel accepts at once. So the far end does the retrying, for ten minutes. The agent holds the connections, since the watchdog has no credential, and so its restart resets them.

## Figures

`TestTunnelAgainstDirectTLS` ran on 32 cores, three times for each of two commits in turn. A proxy gives the delay, and has no limit of bandwidth, so the direct connection is bound only by CPU. Cells are medians and ranges, in MB/s.

| | 17 ms | 45 ms |
| --- | --- | --- |
| first version (63818513), for 4 s | 107 (54–125) | 86 (78–100) |
| one buffer in the tether, and larger copies (d902bbb1), for 4 s | 182 (146–228) | 139 (137–141) |
| the same, for 6 s | 219 (218–231) | 153 (149–153) |
| windows of up to 128 MB and not 32 (745a8047), for 6 s | 253 (245–265) | 222 (217–234) |
| direct TLS, beside that | 815 (756–884) | 885 (830–899) |

The first version grew its unacknowledged bytes with `append`, and the sending agent spent most of its time on that. In single runs on a busy machine at 17 ms, the buffer alone took 145 to 242, and the larger copies to 294.

I then blamed page faults, wrongly. A profile showed each relay busy for under a third of the time, and a rate that fell with the round trip. Yamux renews a window only once half of it is used, so about half is in flight.

A relay takes 1.8 ms of CPU for each MB, in one goroutine: two fifths for TLS, and the rest for a read and a write of each 16 kB record. That caps any tunnel near 550 MB/s.

To find what holds it below that, one suspect at a time was taken out of 18e9d3dd. Each variant sent for 4 s at 45 ms, three times, and direct TLS did 651 to 719 MB/s. CPU is from one second near the end.

| Variant | MB/s | Sending agent's cores |
| --- | --- | --- |
| as it is | 161 (155–163) | 0.3–0.4 |
| eight threads for agents, and not two | 166 (157–178) | 0.3–0.5 |
| a tether's window of 128 MB, and not 32 | 156 (145–180) | 0.4–0.5 |
| yamux's window wide open from the start | 233 (226–239) | 1.2–1.3 |
| that, with eight threads and a tenth of the collections | 292 (261–298) | 0.8–1.3 |

I had expected the first two to matter, and they do not. As it is, every process is mostly idle, and a stream waits for its window, which begins at 256 kB and doubles at most once a round trip.
With that gone, the sending agent is the limit: it copies each byte into the tether's buffer and out again, and collects the buffers that it outgrows.
Neither cure was kept. Open windows would let 4,096 connections that nobody reads take 128 MB each, and an agent's threads and memory belong to the node's jobs. Together they still reach only 41%.

A round trip costs 1.2 to 1.7 ms more. Each way, a byte passes two agents and four replicas, which is about 0.12 ms for each process. The direct connection has both ends in one process.
Letting nodes dial the parent would save two of the six, but needs a route that sites do not have to give them today.

The first answer on a new tunnel takes five to six round trips. With 20 MB on the way in each direction, in one run on a busy machine, all had arrived 0.9 and 1.9 s after a parent's leader was killed,
3.7 s after one was paused, and 0.4 s after a cluster's replicas were all restarted.

## What went wrong

No connection from a guest to its home was ever joined at first. The host's gateway left a flag out of the call that it passed on, so the board took both ends for the same side. The speed test went only the other way, and passed.

`io.Copy` into a TCP connection names that connection in its reader's errors too, and yamux's reset can wrap an EOF. Either would have let a broken stream end cleanly, so the copy is a loop of its own.
