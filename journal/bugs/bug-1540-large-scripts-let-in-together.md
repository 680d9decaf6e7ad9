# Workflows with large scripts that were let in together kept all others from starting

**Found by** a tester, which is a model, on real processes, with no fault. The last release has it too.

**How it showed.** 60 separate workflows with scripts of 1 MB, or 600 with 64 kB, waited for one job. A minute after it had ended none had completed, and small workflows of a higher priority missed their starts.

**Cause.** All were promised a start at once. Their scripts took longer to reach the disks and the nodes than a start may be late, so each attempt was given up and made again, with its scripts.

**Fix.** They are [paced](bug-1421-thousands-let-in-together.md) by the size of their scripts. One with over 16 KiB that starts at once keeps its slots until it has started, or for 5 s. That goes for an array's tasks too.

**What was not enough.** Freeing the slots once the holds were saved, as for arrays before. 80 of 1 MB then completed in 28 s, but of 600 with 64 kB only 223 had in 45 s, and hundreds were missing starts. Now all 600 took 44 s, on three cores.

**Test.** `TestALargeScriptThatStartsAtOnceKeepsItsSlotUntilItHasStartedOrIsOverdue`.

**Cost.** Such workflows are promised no faster than they start, and those behind them in line wait for that. All arrays share one line.

**What stays,** by reading. Separate workflows with alternatives are not paced, and nor is the arming of many that were promised one later start.

**Since then.** `TestKnownManyLargeScriptsMissOneStart` shows the last, and is expected to fail. If the scripts need 0.8 s to reach their agents, none of 20 workflows misses its start. If they need 10 s, all do.
A script travels with the order to start, and so only after go. No fix was tried. Pacing cannot keep starts that are already promised: the scripts must reach the agents before T, and so the nodes must be named sooner.

**Then fixed, for the most part.** A hold with a script of over 16 KiB names its nodes up to 30 s early if they are idle, and [its berth](../phases.md) sends the script ahead. All 20 keep their start.
Sending each script whole did not work, at once or one after another: a message that takes 2 s is repeated every 120 ms, and the session ends in the flood. So a script goes in parts, which grow from 2 KiB while
they are answered within 10 ms. Nodes that are busy until the start, with no prolog, still leave no time. A lead for every large script would end that, but would show each a start 30 s off, and refuse near bookings.

**Then for busy nodes too.** Only the lead needs the script, so the cluster need not know all of a piece's nodes. It *earmarks* one that will be empty by T, and sends the script to its agent while the last job still runs.
That piece takes the node first, and others take it only if no other is free, so the plan knows nothing of it. A wrong guess costs only the sending: the script then follows go, as before.
The agent keeps scripts by a digest and lists them in its inventory, so a new leader goes on where the last had stopped. Berths now use the same way.

The expected failure gave each link 50 s of scripts and 29 s to carry them, so only compressing its padding could have passed it. Its replacement gives each 10 or 20 s.
Without earmarks 16 to 20 of 20 workflows miss their start, and with them none does, even if the leader is killed 1 s before T.

With 5 s of scripts for each link, we killed, cut off or paused a leader, a group or an agent for 2.5 s, at four moments. All starts were kept in 35 of those 36 runs. An agent that restarted 3.5 s before T had lost its scripts, and 2 of its 5 workflows missed T.
