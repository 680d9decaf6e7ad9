# F143: large scripts on a slow link silenced the nodes

**Found** by a model that tested under stress, with 14 scripts of 1 MB at 20 Mbit/s.

**Cause.** A cluster launched 8 MiB of scripts at once, and each agent's session sent all that it had. Heartbeats queued behind them, sessions ended, and each new one began again. Behind relays the waiting chunks were repeated too.

**Fix.** While a message of over 64 KiB crosses, an agent's session has the window that schedulers have, which grows only while the queue is short. A relayed one then waits longer before it repeats.
A cluster begins with 512 KiB of scripts on their way. That grows to 8 MiB while starts are prompt, and shrinks to 256 KiB while they take over 2 s.

**A first try** passed at 20 Mbit/s and still jammed at 5, or at 10 with scripts of 40 kB. The queue made the leader suspect its links, and send two more copies of everything through the other replicas. It now waits 1.3 s for that while a script is on its way.

**Not chosen.** One window for all agents would let a few dead ones hold up every other script.

**Cost.** A script of 1 MB takes five more round trips, and one that meets a link as it fails is a second later.

**Still open.** An ordinary job's script must cross within the 4 s of its start, and a new session sends it again even after that. At 3 Mbit/s behind relays, scripts of 1 MB still jammed the link. `TestAJobStartsThoughItsScriptTakesFiveSecondsToCross` is expected to fail.

We considered sending it ahead in parts, as a hold's is, and did not build that. Parts stay at 2 kB once a round trip takes 10 ms, so 1 MB would take over 5 s on a wide link to a busy leader.

**Tests:** `TestAgentsKeepTheirSessionsWhileScriptsShareANarrowLink` and `TestNoMoreScriptsAreOnTheirWayThanTheLinkCarriesInTime`.
