# Holds seemed to overlap runs by 5 ms

**Found by** the audit of [250,000 agents on many machines](../relays.md), whose clocks had been set over round trips of 1 to 3 ms.

**How it showed.** Nine holds were armed up to 5 ms before their nodes' last runs ended. An earlier run, with clocks tens of milliseconds apart, had 318, of up to 36 ms.

**Cause.** The two ends of each overlap are timed by two machines. A cluster arms a node only after its agent has reported the end, and on a busy site that takes under 5 ms.

**What we did.** We played 90 s of saturating load on real processes on one machine, so with one clock, and 1,536 agents behind relays. Then we audited the same record with only the agents' times moved.

| Agents' clocks | Overlaps among 3,014 runs and 1,828 armed holds |
| --- | --- |
| true | 0 |
| 1 ms ahead | 0 |
| 5 ms ahead | 15, all of a hold over a run's end |
| 36 ms ahead | 461 |

So the clocks' known error is enough to give what was seen, of that kind and size, and without it there is none. Nothing was changed. The large run itself was not repeated.
