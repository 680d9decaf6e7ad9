# Relays that had lost the replicas kept their block down

**Found by** a model tester, with 1,536 real agents and a blackhole route.

**How it showed.** A block's three relays lost the replicas and still reached their block. Its 253 healthy nodes stayed down for minutes, and their job was requeued.

**Cause.** An agent that misses its beats calls its relays, and turns to the replicas only if none takes note. A relay took note whether or not it could pass the call on.

**Fix.** A relay takes note only if it has heard a replica in the last 2 s. That alone would send every agent to the replicas whenever there is no leader, so any replica, leading or not, answers a relay that asks.

**What misled us.** Our first test was a scenario, and passed without the fix. In the simulator the direct way is always open, while a real agent must first decide to dial it.

The fix then broke the test of a leader whose link is too slow: relays heard it late, their blocks went direct, and that load kept the link too slow. So a relay that has lately had to wait for the replicas
gives them four times as long more, up to 20 s. That test is unchanged.

**Tests.** `TestAnAgentTurnsToTheReplicasOnlyIfItsRelaysCannotReachThem` and `TestAFollowerTellsARelayThatItIsHeard`.

**Cost.** While all of a cluster's replicas are down, its agents dial them at their rota's pace, where they used to wait behind their relays.
