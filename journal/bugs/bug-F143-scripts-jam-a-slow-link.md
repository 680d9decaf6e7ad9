# F143: large scripts on a slow link silenced the nodes

**Found** by a model that tested under stress, with 14 scripts of 1 MB at 20 Mbit/s.

**Cause.** A cluster launched 8 MiB of scripts at once, and each agent's session sent all that it had. Heartbeats queued behind them, sessions ended, and each new one began again. Behind relays the waiting chunks were repeated too.

**Fix.** While a message of over 64 KiB crosses, an agent's session has the window that schedulers have, which grows only while the queue is short. A relayed one then waits longer before it repeats.
A cluster begins with 512 KiB of scripts on their way. That grows to 8 MiB while starts are prompt, and shrinks to 256 KiB while they take over 2 s.

**A first try** passed at 20 Mbit/s and still jammed at 5, or at 10 with scripts of 40 kB. The queue made the leader suspect its links, and send two more copies of everything through the other replicas. It now waits 1.3 s for that while a script is on its way.

**Not chosen.** One window for all agents would let a few dead ones hold up every other script.

**Cost.** A script of 1 MB takes five more round trips, and one that meets a link as it fails is a second later.

**What that left.** An ordinary job's script had to cross within the 4 s of its start, and a new session sent it again even after that. At 1 Mbit/s no task ever started, and half of the nodes were down.

**The rest of the fix.** A script of over 16 KiB goes ahead in parts, as a hold's does, unless the links are known to carry it in time. They are trusted with 48 KiB at once, or twice what they have carried in 0.4 s.
Its job has its nodes meanwhile, and is launched once the script is there. So is any such job after a false start. An order whose time has passed leaves its script out.

**A second wrong try** sent four at once, in parts that grew by how much longer they took than the quickest. Each learned its quickest behind the others' queue, and 11 nodes were down at 2 Mbit/s.
So on a narrow link they go one at a time, and the session's window paces them. The other agents' links are then as slow to be suspected as the script's own.

**Cost.** A leader's first large scripts take a few more round trips. Later starts wait while one crosses.

**Tests:** `TestAgentsKeepTheirSessionsWhileScriptsShareANarrowLink`, `TestNoMoreScriptsAreOnTheirWayThanTheLinkCarriesInTime` and `TestAnArrayRunsThoughEachScriptTakesLongerToCrossThanAStartAllows`.

**Still open.** Scripts of up to 16 KiB go in their orders, at least 256 KiB of them at once. A shared link of 1 Mbit/s needs 2 s for that, and other agents' sessions end.
`TestKnownSmallScriptsOnAVeryNarrowLinkEndSessions` is expected to fail.
