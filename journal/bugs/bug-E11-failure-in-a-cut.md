# E11: a script that failed in a cut was failed for good

**Found by** the developers, who are models, and shown on real processes by a model tester.

**How it showed.** A job's second machine was cut off for 25 s. Its program gave up on its peer, the job was `failed`, and its dependent was cancelled.

**Cause.** A machine that came back unharmed cleared its loss.

**Fix.** The roll call at a script's exit notes whether a connection to some node got no answer at all. A kernel takes or refuses one at once, however busy or stopped its processes are, so that is a cut. A failure then has two readings, so the job is held, unless the node turns out to be lost.
This needs no scheduler's view, so it also covers a cut between the nodes alone.

A model tester then cut two nodes that did not run the script. So after a failure each node now tries up to 64 of the others.
Two pieces call no roll of each other, and may rightly have no route. So a script's watchdog tries the other scripts' machines as it starts, and those that answered again if it fails.
It uses port 0, since a connection to `TUTTI_PORT` would be taken for a partner's. The parent judges that word, because a partner that has died gives no answer either, and must lead to a requeue.

**Wrong guesses.** 49f69268 blamed any silent agent if the roll call was not whole. The outcome then depended on the order of reports, and on faults that the script could not have felt, so be3e518d took it out.
d400adcd requeued such a job. The tester's job then failed for good on what its first run had left, and one that had failed by itself would have run twice.

**Cost.** Where a firewall drops Tutti's connections between nodes, a wide job that fails is held. A model tester showed that for two nodes which never had a route. Either may be a job's first node, which has always needed one.

**Cuts that heal, and tunnels.** Tries at the exit came too late for a cut that had healed. Each node now tries up to three of its routes each second, and remembers three misses in a row for 15 minutes. To remember one held jobs at 1% of lost packets (T22-5). One is always its next node, so any split shows in one round.
A tunnel that has been broken for a second leaves word with its script's watchdog. To leave out idle ones, for T22-6, [lost workflows](bug-T26-1-cut-between-two-connections.md). A partner's piece now tells its home of a cut. That field is optional, and the link's version had not been released, so it keeps its number.
The price is that a script's own failure within 15 minutes of a cut is held. Tests: `TestAScriptThatFailsAfterACutHasHealedTellsOfIt`, `TestAPieceThatFailsAfterItsTunnelWasCutIsHeld`.

**What stays open.** A cut of under 5 s, one before a tunnel's first connection, one of a network that Tutti does not use, one among a Slurm piece's own nodes, and one of a route that has not answered Tutti since the start, as through a firewall that passes only the job's port.
To hold every job that fails while it is `unknown` is what 49f69268 did. A script's own failure while an agent is away gives the same reports, and must stand.

**Test.** `TestARollCallTellsACutFromANodeThatIsSlowOrHasStopped` and `TestAScriptThatFailsInACutBetweenItsNodesIsInDoubt`, `TestARollCallFindsACutBetweenTwoOtherNodes`, `TestAFailedScriptTellsOfThePartnersThatItCanNoLongerReach` and `TestAPieceThatFailsInACutFromItsPartnerIsHeldUnlessThatWasLost`. `TestKnownAPieceThatFailsWhileItsPartnerIsCutOffFailsItsWorkflow` is expected to fail.
