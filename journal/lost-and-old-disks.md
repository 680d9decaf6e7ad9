# Lost and old disks

## The problem

Raft assumes that a disk never forgets. Trials before this design showed a wiped follower panicking on a heartbeat or never
catching up, and a restored one voting twice and losing an acknowledged write. A replica cannot tell that its disk is old, so
whatever fixes this runs at every start. It must also let a whole group return from a power cut, when no one leads.

## Options

These were compared on paper, and only the last was built.

| Option | Why not |
| --- | --- |
| Rejoin under a new id, as a learner | Needs a leader, so a power cut needs a second mechanism. Adds membership to the log and the snapshots |
| Do not vote until the log has caught up | After a power cut the three logs differ. Only the longest may vote, so there is no leader to catch the others up |
| Copy the best log outside Raft, then vote | A second replication protocol, used only on the worst day |
| Hear from only a majority | A and B acknowledge x, A returns old, and A and C elect a leader without x |
| **Vote as if one had the best log** | Chosen |

## What we do, and why it is safe

After a start, a replica stays out of Raft until every other has reported its term and last entry, in answer to a fresh nonce.

1. **Votes.** It takes the highest term, and counts its vote in that term as spent. Any vote that it forgot went to a candidate
   whose term is at least as high.
2. **Entries.** It takes the best reported position as a floor. It does not campaign below the floor, and its votes carry the
   floor, so that they count only for a candidate who reaches it. Raft's proof needs only that a voter's claim is at least what
   it acknowledged. It does not need the voter to hold the entries.

After a power cut everyone has the same floor, the replica with the best log wins, and ordinary Raft does the rest.

Writing the proof out showed two gaps, both from the library's asynchronous writes:

- A candidate asks for votes before its term is on disk, so both ends of a vote could forget it. We hold the request until the sync.
- A leader can commit on its followers' word before its own sync. In a group of five, it could then crash and report a log
  without the entry, after the other holders had reported too early. We hold acknowledgements until the leader's disk has the
  entry. The library would not apply the entry sooner anyway.

The candidate checks the floor, not the voter. A request from before the candidate's own restart may still be in flight, and
would claim a log that it no longer has.

Two more changes keep the library working. A follower takes a heartbeat's commit index only if its entry there is of the leader's
term: otherwise an old disk would panic, or commit entries that had since been replaced. And when a follower refuses what it once
acknowledged, the leader removes and adds it in its own memory, which resets its progress. Forcing a new term would do the same,
but would cost a failover.

## What it costs

A replica that restarts while another is down waits, even in a group of five. A leader's word that a majority upholds it is not
enough: the absent replica may be a candidate that holds the forgotten vote. `--trust-disk` is the way out.

On real processes under load, with 26,000 live rows, a restarted or restored replica recovered 0.15 to 0.19 s after it started,
and a wiped one after 0.9 s. A follower's recovery caused no election.

## How we checked

A counter runs on groups of 1, 3 and 5 for 40 virtual seconds of loss, late copies, cuts, pauses, crashes, power cuts, slow and
failing disks, wipes and restores. It found no violation in its first 3,000 seeds. That said less than it seemed to. We planted 13 bugs, one
at a time, and ran the suite of that time, with its 40 seeds:

| Planted bug | Caught by |
| --- | --- |
| no sync; sends not held; heartbeat's commit trusted; vote's floor ignored | random seeds (the last two by one seed each) |
| campaigning below the floor; reports from only a majority | only the scripted cases |
| progress never reset | the suite, by timing out |
| term not adopted; nonce ignored; vote request not held; early acknowledgements; unfinished batch kept; no ReadIndex | **nothing** |

The six that survived each need several rare events in order. Each now has a scripted test, which fails with the bug planted.

Later runs found one stalled election, described in [replicating-rows.md](replicating-rows.md). After its fix, seeds 20,000 to 22,999 passed:
`go test ./internal/replication/replica -run RandomFaults -first-seed 20000 -seeds 3000`.

## A group of five, with one absent

The wait above left four sound replicas with no scheduler after a power cut that had killed the fifth. We had thought that only a new Raft could end it. But the absent replica can make no majority of a forgotten vote or
acknowledgement without one of the other three. So it is enough to move those three past every term in which the forgotten word could have been said.

| Option | Verdict |
| --- | --- |
| Every message names the runs that its sender knows of | On paper, a reporter that restarts forgets them. That took a second round, and still left the power cut |
| The three ignore the absent one until it has stepped down | The same flaw |
| Votes and acknowledgements expire | Simple, but a paused machine whose clock stands still could then lose a job |
| Leap a thousand terms | Nothing bounds a cut-off candidate's term, so that is only likely to be enough |
| **Bound the candidate's term, and have the three save the next** | Chosen. A term is already saved, and already survives one bad disk |

A replica of five grants a pre-vote for term t only once it has saved t − 1. So no candidate is more than one term past the highest of any three others. After 5 s with one report missing, the replica asks the three to save the highest plus two,
and counts only their later reports. It still waits if one of them is known to have lost data. This costs one election, and groups of one and three run as before.

200 seeds of random faults, with one of the five asleep for up to 25 s at a time, lost nothing. Each of four planted mistakes fails a scripted test in `absent_test.go`. With three reports and no fresh term,
`TestAForgottenAcknowledgementCommitsNothingForAnAbsentLeader` has a sleeping leader acknowledge a job that the others lack. Its first version missed that, since the new term had leaked to the third replica in a refused pre-vote.
