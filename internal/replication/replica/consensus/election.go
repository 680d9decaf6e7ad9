package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

const (
	// stagger is the gap between replicas' campaigns. It is longer than an
	// election between machines 40 ms apart, so votes are seldom split.
	stagger = 150 * time.Millisecond
	// ballot is how long a campaign waits for votes. It doubles with each that
	// fails, so that a voter with a slow disk is heard in the end.
	ballot        = 200 * time.Millisecond
	mostDoublings = 8
	// crossing is how close two campaigns must be to split the vote. It is well
	// under a ballot, so a replica that can never win does not hold up the others.
	crossing = stagger / 2
)

// election is the timer of a replica that does not lead. The library's own draws
// on crypto/rand, so only leaders are ticked.
type election struct {
	due core.Time
	// patience is 2 until the leader is suspected, 1 in its period of grace, and 0 once it is given up.
	patience int
	// failures counts campaigns that passed the pre-vote and then timed out.
	failures   int
	lastLeader uint64
	// awaitsDisk is set while a campaign waits for a write to end.
	awaitsDisk bool
	// campaigned is when the last campaign began.
	campaigned core.Time
	// expected is when the leader's next message is due, if that is known. If the leader
	// is brisk, latest is when it would be suspected if it were not.
	expected, latest core.Time
}

func (n *Node) hearLeader(leader uint64, stall time.Duration, brisk bool) {
	n.store.Rejoin()
	e := &n.election
	if leader != e.lastLeader {
		e.expected = 0
	}
	*e = election{due: n.now().Add(suspectAfter + stall), patience: 2, lastLeader: leader, expected: e.expected}
	if !brisk {
		n.expectPulse(beat + stall)
		return
	}
	n.expectPulse(Pulse)
	e.latest = e.due
	n.awaitPulse()
}

// Suspect shortens the wait for a replica, if it is the leader. One that is alive
// still has time to connect again and send a heartbeat, unless it was already suspected.
func (n *Node) Suspect(replica int) {
	switch e := &n.election; {
	case n.Leader() != replica:
	case e.patience == 1 && n.now().Sub(n.peer(uint64(replica)).heard) >= suspectAfter:
		e.due = n.now()
	case e.patience > 0:
		e.patience, e.due = 1, min(e.due, n.now().Add(5*beat/2))
	}
}

// Gone gives up on a replica, if it is the leader, since nothing listens at its address any more. The next in turn campaigns at once.
// That unseats nobody by itself: a pre-vote needs a majority that have each lost the leader too.
func (n *Node) Gone(replica int) {
	if e := &n.election; n.raft != nil && n.leadership == nil && e.patience > 0 && e.lastLeader == uint64(replica) {
		n.loseLeader()
		e.due = n.now().Add(time.Duration(n.place()) * stagger)
		n.reconsider()
	}
}

// A canvass is a pre-vote that came while this replica still had faith in its leader.
type canvass struct {
	message *raftpb.Message
	came    core.Time
}

// reconsider takes a pre-vote again that came only just before this replica's own news of the leader. Its sender would not repeat it for a ballot.
func (n *Node) reconsider() {
	early := n.early
	if n.early = (canvass{}); early.message != nil && n.now().Sub(early.came) < crossing {
		n.receive(early.message, &wire.ReplicaMessage{})
	}
}

// second frees this replica to vote for one that has given up on the leader, if it has
// suspects it itself. Often only one follower learns of a closed connection.
func (n *Node) second() {
	if n.election.patience == 1 && n.leadership == nil {
		n.store.Fail(n.raft.ForgetLeader())
	}
}

// outranks reports whether a pre-vote has crossed this replica's own, and should lose
// to it. If each granted the other's, both would go on to vote for themselves.
func (n *Node) outranks(m *raftpb.Message) bool {
	theirs := &wire.LogPosition{Term: m.GetLogTerm(), Index: m.GetIndex()}
	return m.GetType() == raftpb.MsgPreVote && n.raft.BasicStatus().RaftState == raft.StatePreCandidate &&
		n.now().Sub(n.election.campaigned) < crossing && n.id < m.GetFrom() && !before(n.store.Last(), theirs)
}

// overtake has a replica campaign out of turn if the one whose turn it is has a shorter
// log, and so cannot have its vote.
func (n *Node) overtake(m *raftpb.Message) {
	theirs := &wire.LogPosition{Term: m.GetLogTerm(), Index: m.GetIndex()}
	if m.GetType() == raftpb.MsgPreVote && n.Leader() == 0 && n.election.campaigned == 0 && !n.disk.full && before(theirs, n.store.Last()) {
		if n.election.due = n.now(); n.election.patience == 1 {
			n.election.patience = 0
		}
	}
}

// giveWay lets a replica that has been granted a pre-vote ask for the real one.
func (n *Node) giveWay() {
	n.election.due, n.election.awaitsDisk = max(n.election.due, n.now().Add(crossing)), false
}

// loseLeader frees this replica to vote, and has it campaign in its turn.
func (n *Node) loseLeader() {
	n.store.Fail(n.raft.ForgetLeader())
	n.election.patience, n.election.due = 0, n.now().Add(n.turn())
}

// awaitResult gives time to an election in which this replica has voted. The
// other voters are probably as slow as it is, and may have a write under way.
func (n *Node) awaitResult() {
	// Replicas that disagree about the last leader can share a turn, and split the
	// vote. Next time they go by number, and after that by chance too.
	n.election.lastLeader, n.election.awaitsDisk = 0, false
	backoff := min(ballot<<min(n.election.failures, mostDoublings), n.longestBallot()) - ballot
	wait := ballot + backoff + n.upTo(backoff) + 2*n.disk.cost + n.turn()
	if due := n.now().Add(wait); n.election.patience == 0 || due > n.election.due {
		n.election.due = due
	}
}

// longestBallot lets the slowest voter that is up finish one write and make another.
func (n *Node) longestBallot() time.Duration {
	longest := 16 * ballot
	for _, p := range n.peers {
		if p.heard >= n.election.campaigned || n.up(p) {
			longest = max(longest, 2*p.writeTime)
		}
	}
	return longest
}

// place returns how many others campaign before this replica. The last leader goes last, but for a replica whose disk is full.
func (n *Node) place() uint64 {
	size := uint64(n.config.Replicas)
	place := (n.id + size - n.election.lastLeader - 1) % size
	if n.disk.full {
		place += size
	}
	return place
}

// turn returns how long this replica lets them.
func (n *Node) turn() time.Duration {
	if len(n.peers) == 0 {
		return 0
	}
	// The pause lets the others' timers run out too, or they would not vote.
	pause := stagger/8 + n.upTo(stagger/8)
	return time.Duration(n.place())*stagger + pause
}

func (n *Node) upTo(most time.Duration) time.Duration {
	return time.Duration(n.world.Random() % uint64(most+1))
}

func (n *Node) elect() {
	e := &n.election
	switch {
	case n.now() < e.due && (!e.awaitsDisk || n.disk.writing):
	case e.patience > 1:
		// If this replica has woken late, the leader may have stalled with it.
		n.lapses.note(n.now(), n.now().Sub(e.due))
		n.delays.note(n.now(), n.now().Sub(e.due))
		e.patience, e.due = 1, n.now().Add(n.graceLeft())
	case e.patience == 1:
		n.loseLeader()
	case n.disk.writing || n.store.Empty() || n.abstains() || before(n.store.Last(), n.least()) || n.store.Members() != n.store.CommittedMembers():
		e.due, e.awaitsDisk = n.now().Add(stagger/8), n.disk.writing
	default:
		if n.raft.BasicStatus().RaftState == raft.StateCandidate {
			e.failures++
		}
		n.store.Fail(n.raft.Campaign())
		e.campaigned, e.due, e.awaitsDisk = n.now(), n.now().Add(ballot+n.turn()), false
	}
}
