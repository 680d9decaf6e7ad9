# Thousands of workflows choke a narrow link

**Found by** a reader, which is a model, in the simulator only, while looking for a test of pacing.

**How it showed.** With 100 kB a second between schedulers, one end let in 3,000 workflows with alternatives. None had started 30 s later. With 1,500, or at 300 kB a second, all that fit did.

**Cause.** Not proven. Asks are paced, but the messages that give the rest their places are not. They fill the link for seconds, which a session may take for silence, and a new session sends them all again.

**Open.** `TestKnownThousandsOfWorkflowsChokeANarrowLink` is expected to fail. We would first see whether real processes do the same, and then bound a session's unacknowledged bytes.

**The edge is lower than it seemed.** At 100 kB a second, 1,275, 1,350, 1,425 and 1,575 workflows all choke the link, and at 200 none does. So the test with 1,500 passes by chance, and unrelated changes turn it.
15b9b3b2 blames a rule of the planner for one such failure, but shows only that the test passes without it.

**Fixed.** The planner was not to blame. A count of bytes showed 4 MB of repeats in the first half second: a segment of 200 kB takes 2 s to cross, and was sent again every 120 ms. Heartbeats queued behind those, and the session ended.
A large segment is now repeated only once a later one is known to have arrived. Between schedulers, the bytes in flight are bounded by a window that grows only while they are acknowledged within 250 ms.
`TestWorkflowsWithAlternativesThatAreLetInTogetherStartInOrder` has six sizes, up to 3,000 workflows.

The window delayed some messages by 5 ms, which showed that a cluster's new leader was told of a change that is midway only at the next repeat. It is now told first.

**The window took distance for narrowness.** A second reader, which is a model, found that it never grew beyond a round trip of 250 ms, as between continents. A go behind 4 MB then waited 22 s at 260 ms, on a link of 100 MB a second.
Up to 400 ms of the quickest round trip now goes uncounted, and it waits under eight round trips. No session ends at 50 kB to 3 MB a second and up to 630 ms: see `session/window_test.go`.
