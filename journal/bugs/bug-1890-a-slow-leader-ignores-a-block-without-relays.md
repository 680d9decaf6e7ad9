# While answers were slow, a block without relays stayed down

**Found by** a model tester, with 1,536 real agents on crowded cores.

**How it showed.** 30 s after a block's three relays were cut from the replicas, all its 253 healthy nodes were still down. By 50 s all were back. On quiet cores they return within seconds.

**Cause.** Once beats took over 425 ms to be answered, the leader ignored every call, since a caller would get its block's next beat anyway. But beats look for
an absent agent only through its relays. So agents that had [rightly turned to the replicas](bug-102-relays-cut-from-the-replicas.md) were ignored for as long as the *other* blocks were slow.

A second fault lay behind that. While a block's usual relay was silent, every beat called all its agents home to the next relay, and only the repeat went directly. With slow answers, that came too late to keep a session.

**How we knew.** In virtual time, with a round trip of 400 ms the block was back within 6 s, and with 500 ms not in 40 s, at each of three moments of the cut.
On two real cores with 60 busy loops, the leader had about 5,000 direct calls from the block in 40 s, and greeted nobody. The first run left no logs, so we infer that it had this cause.

**Fix.** A block is *stranded* once nothing has come from any of its relays for 3 s. Its calls are then always answered, and its agents are not called home.

The danger was to add to the load of a leader whose own link is too slow. So we also ran `TestSessionsReturnAfterTheLeadersNetworkWasTooSlow` at other rates.

| Under load, the leader answers | A block without relays, at 500 ms | Seconds until all is steady, on links of 400, 500, 600 and 700 parcels a second |
| --- | --- | --- |
| no call, as before | stays down | 120, 69, 54, 42 |
| every direct call | falls silent every 6 s | 167, 81, 75, 66 |
| the same, and calls nobody home after a direct answer | stays up | 167, 81, 75, 66 |
| the same, unless all beats are unanswered for 3 s | stays up | 216, 117, 51, 41 |
| a stranded block's (**chosen**) | stays up | 121, 69, 54, 42 |

With 42 busy loops on two real cores, at least 263 nodes were down from 4 s until the loops ended at 40 s, in one run. With the fix, all were up after 15 and 17 s, in two.
In the second, two blocks' worth fell silent later, and we did not look into why. Under that load other blocks fall silent without the fix too.

**What misled us.** We first blamed the 20 s for which relays hold their block after the replicas have been slow. With the replicas paused for 8 s before the cut, nodes came back
one by one from 13 s, and all by 26 s, which is not what had been seen. Six sites that booted together on eight cores gave their relays no such wait.

**Left as it is.** The block's nodes are down for a moment in any case, 1 to 4 s in those six runs, since its agents begin to dial only as their sessions run out.

**Test.** `TestABlockDoesWithoutItsRelaysWhileAnswersAreSlow`.
