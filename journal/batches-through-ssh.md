# Batches through ssh

A bridge with a plain account has one connection to its login node. It carries pilots' calls, Slurm's commands, tunnels and staged files.
`ssh` queues 2 MB, which takes 16 s at 1 Mbit/s, and a call cannot pass what is queued. So [a copy silenced running workflows](bugs/bug-Q31-copies-silenced-pilots.md).

| Option | Why not |
| --- | --- |
| A second connection for bulk bytes | A shared connection puts both into one TCP stream again, and a centre sees twice the logins |
| Smaller windows in yamux | The least is 256 kB a stream, and a copy has nine |
| Only longer timeouts | Leases and the 5 s to `unknown` would still be missed |
| A window that grows until the round trip does | It grows without bound while a writer is slow, and the next burst then fills the queue |

We built none of those. Instead, large writes go in batches, and each waits until the other end has read the last. An empty stream shows that, since the other end closes it.
A batch is as large as what really got through in 0.3 s, less the shortest round trip. Streams that have sent least go first.

The first version began that wait as soon as a batch had been shared out. The empty stream then overtook the writes, batches grew, and a call took 4.6 s. It now waits for the writes, but for at most 30 ms, since one may be blocked by its reader.

These figures are from `TestCopiesDelayNoCallAndFillMostOfTheLink`, with nine streams on a simulated link.

| Link | Round trip | Slowest call | Share of the link for copies |
| --- | --- | --- | --- |
| 1 Mbit/s | 600 ms | 0.73 s | 32% |
| 1 Mbit/s | 30 ms | 0.32 s | 90% |
| 8 Mbit/s | 30 ms | 0.26 s | 91% |
| 100 Mbit/s | 100 ms | 0.25 s | 75% |

The link idles for a round trip after each batch. Two batches in flight would mend that, for a longer delay to calls.
The shortest round trip is kept for the connection's life, so copies slow down if the path grows longer without dropping it.
