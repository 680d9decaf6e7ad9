# A leader that loses a link

## The problem

Raft notices a leader that loses its followers. It does not notice one that keeps them and loses its agents, or the other
scheduler. Our first answer was a handover: followers report whom they hear, and a leader that has missed a group for 3 s resigns.
With the 2 s that a session takes to end, that is 5 s, and the start deadline is T + 4 s. On seven machines it cost one or two
starts in two runs of four. We then wrote that into the manual, which mends nothing.

A sweep in the simulator showed that the fault was wider than those runs had. It cuts a leader from five kinds of peer, in each
direction and both, at eight moments around T, early and late in its term. One more case has no replica that reaches every agent.

## Options

| Option | Starts lost or over 1 s late, of 241 | Otherwise |
| --- | --- | --- |
| Hand over after 3 s of missing a group | 148 | A cut in one direction, or from only some agents, is never mended |
| Hand over after 0.3 s, from 2 s into a term (commit 543ac9d) | 17 | Shorter than a heartbeat, so one cut-off agent can move the lead. No leader helps if each lacks some link |
| **Send copies through the followers** | **0** | Nothing changes while links work |

`go test ./scenarios -run 'LosesLinks|EachLose'` is the sweep.

Sessions already survive repeats and reordering, and take nothing on trust from the network. So a second path needs no new safety
argument, and the session never ends: the cost of a cut is the 200 ms in which three tries go unanswered, and up to 400 ms until the next
heartbeat. It also covers a case that the sweep lacks. A cut between two machines takes one follower from each
leader too, so a majority of witnesses, which the handover needs, does not exist.

## Details that mattered

- **Copies go by every hop, and directly too.** Trying one hop at a time needs both ends to settle on a path that works both ways,
  and then to find the way back. With copies, the first envelope that comes directly ends the detour.
- **Only the end that sends heartbeats starts one.** To an agent, a leader that is busy for 200 ms looks like a cut, and 6,000
  agents would then treble its load.
- **Copies are numbered,** and only the newest is read. Otherwise five copies of a question draw five answers of five copies.
- **It lies under the clock too.** Two groups are in step only for 5 s after a reading, so bridging the session alone would only
  have put the loss off.
- **A hop is a replica of one of the two groups,** which could already speak for that group. Raft's messages take no detour.
- The transport gives copies half of a link's queue, so that those for thousands of agents cannot push out Raft's messages.

The handover stays. A leader that has lost every agent has often lost its users too, and nothing relays for them.

## With 6,000 agents

We feared that copies for every agent would bury the followers. We ran `BenchmarkFailoverAtT` with `Site.Strand` in place of the kill, 2.2 and 1.95 s before T,
on a quiet 32-core machine. It needs the launcher to let a test join running agents, so that variant is not kept. In 6 runs of 6 every agent
started within 75 ms of T, and the leader handed over after 3.3 to 3.5 s. A killed leader costs what it did without detours, in runs taken in turn: a new one
served after 0.27 to 0.36 s, against 0.28 to 0.29. At a load average of 90, two of three kills cost the start, as kills on a crowded machine had before.

That benchmark had been broken since the second version, unnoticed, because nothing runs it.

## Limits

A detour has one hop. If the parent's leader reaches no replica of a cluster, and that cluster's leader none of the parent's, both must hand over.
