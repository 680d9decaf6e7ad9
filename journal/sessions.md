# Sessions

## The problem

The parent, children and agents need ordered, exactly-once messages, and one clear event when that promise ends, so that
they can compare state. TCP does not give this. A connection ends with a process and not with a term, a leader must hold
messages back until its rows commit, and the simulator has to lose, repeat and reorder whatever a real network can.

Three things are hard: a delayed packet must not open or end a session; a cut in one direction must end it at both ends; and a
process that wakes from a pause has a socket full of packets that look fresh.

## Options

All but the chosen ones were ruled out on paper.

| Question | Option | Verdict |
| --- | --- | --- |
| Which incarnation is newer? | A counter on disk | Agents have no disk to trust, and a rolled-back one repeats numbers |
| | Start time on the wall clock | Wall clocks may be wrong |
| | A random word that must come back | **Chosen.** Whoever repeats my unused word was alive after my last session opened |
| Is the peer alive? | Time since I last heard | Blind to a cut in my sending direction. After a pause, the queued packets reset it |
| | Age of my own latest packet that the peer has echoed | **Chosen.** One rule covers both cuts and the pause, on one clock |
| Who sends heartbeats? | Both, every 250 ms | 48,000 packets a second through a leader with 6,000 agents |
| | The leader probes every 400 ms, and the agent answers | **Chosen.** 30,000 a second. The agent probes only after 1 s |
| What is repeated after a timeout? | Everything in flight | A leader that is busy for 50 ms would be buried by its agents |
| | The first segment, and the rest once that is acknowledged | **Chosen** |

A hello ends nothing. Only its confirmed answer, or a higher term, replaces a session. So replaying every packet ever sent
changes nothing, which is one of the tests.

A new leader greets all its peers instead of waiting for them to time out, and has its sessions after two round trips.

A message that waits for a commit is tied to the session in which the scheduler sent it. Tying it to the peer would let it
slip into the next session, ahead of the inventory that the peer expects first.

## Numbers

One idle second with 6,000 agents is 30,015 segments, and took 109 ms of CPU on a loaded machine, for both ends and the test's
network together (`go test -bench Idle ./internal/replication/session`). That leaves out TLS and sockets.

The random test (200 seeds, up to 50% loss, repeats, delays of up to 5 s, restarts, new terms and pauses) passed at its first run.
