# D59-1: 2,100 followers of events could not all connect

**Found** by [`benchmarks/followers`](../events.md), on a starved machine.

**Cause.** We repeated it on four cores for the site and all readers. The one process that plays the readers ran out of files, at 20,000, after 34 s. With 1,200 readers all connected within 20 s, over about 14,100 connections: nearly 12 each, where five schedulers need five.
That fits the first guess. A client begins at the first replica, and asks the others who leads if a call takes 200 ms, as a handshake does on starved cores. It keeps those connections.

**Not changed.** To leave handshakes out of those 200 ms would keep a new command waiting at a paused leader, which takes connections and never answers. To close them would add a handshake to each failover.
The servers refused nothing and logged no warning.
