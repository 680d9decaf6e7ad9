package consensus

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

const (
	// silence is how long a replica goes unheard before it counts as down.
	silence = 2 * time.Second
	// Every commit waits for the leader's disk. So a leader resigns once it has
	// spent slowBeats on writes that take slowMargin more than slowFactor times
	// as long as those of a majority.
	slowBeats  = 20
	slowFactor = 4
	slowMargin = 15 * time.Millisecond
	// A leader that cannot do its work hands over to disks of anySpeed. It goes on saving, as a follower.
	anySpeed = time.Duration(core.Never)
)

// A leadership is one term as leader.
type leadership struct {
	term            uint64
	began, nextBeat core.Time
	// established is set once every earlier term's entries are applied.
	established bool
	// backlog is the bytes proposed and not yet applied.
	backlog int
	// asked and confirmed are tickets, as returned by Confirm.
	asked, confirmed uint64
	// earlyAcks are for entries that the leader's own disk does not have yet.
	earlyAcks []*raftpb.Message
	stall     time.Duration
	slowBeats int
	// lonelyBeats counts the latest beats in which no majority was heard.
	lonelyBeats int
	tempo       tempo
}

// Leads reports whether this replica has won the current term.
func (n *Node) Leads() bool { return n.leadership != nil }

// LeaderTerm returns the term in which this replica leads, once it has applied all
// that earlier leaders committed. Otherwise it returns 0, and Propose, Confirm,
// Confirmed, Backlog and ExpectStall must not be called. It is up to date after
// Advance.
func (n *Node) LeaderTerm() uint64 {
	if n.leadership == nil || !n.leadership.established {
		return 0
	}
	return n.leadership.term
}

// Backlog returns the size of the batches that are not yet committed.
func (n *Node) Backlog() int { return n.leadership.backlog }

// Confirm asks a majority whether this replica still leads. The answer is yes
// when Confirmed reaches the ticket that it returns.
func (n *Node) Confirm() uint64 {
	n.leadership.asked++
	n.raft.ReadIndex(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, n.leadership.term), n.leadership.asked))
	n.drain()
	return n.leadership.asked
}

// Confirmed returns the latest ticket that a majority has answered.
func (n *Node) Confirmed() uint64 { return n.leadership.confirmed }

// ExpectStall tells the followers, in each message from now on, to wait that
// much longer for the next.
func (n *Node) ExpectStall(stall time.Duration) {
	n.leadership.stall = stall
	n.Confirm()
}

// Resign ends this replica's leadership, and has the followers elect a leader at once.
func (n *Node) Resign(reason string) {
	if n.leadership == nil {
		return
	}
	term := n.leadership.term
	n.config.Log.Info("resigning as leader", "term", term, "reason", reason)
	for _, p := range n.peers {
		n.send(p.id, &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Resigned{Resigned: term}})
	}
	n.stepDownTo(term + 1)
	n.noteRole()
}

// noteRole starts or ends the leadership to match Raft.
func (n *Node) noteRole() {
	status := n.raft.BasicStatus()
	leads := status.RaftState == raft.StateLeader
	if n.leadership != nil && (!leads || status.GetTerm() != n.leadership.term) {
		n.config.Log.Info("no longer the leader", "term", n.leadership.term)
		n.leadership = nil
		for _, p := range n.peers {
			p.endUpload()
			p.silentBeats, p.goal = 0, 0
		}
		n.hearLeader(n.id, 0, false)
		if len(n.peers) == 0 {
			n.loseLeader()
		}
	}
	if leads && n.leadership == nil {
		n.config.Log.Info("elected leader", "term", status.GetTerm())
		n.leadership = &leadership{term: status.GetTerm(), began: n.now(), nextBeat: n.now().Add(beat)}
	}
}

// lead ticks at most once however late it is, so that a leader that was stalled
// hears its followers before it counts them.
func (n *Node) lead() {
	if !n.store.Members().Has(n.id) {
		// It was elected before it knew of its demotion.
		n.Resign("it has no vote")
		return
	}
	if n.now() < n.leadership.nextBeat {
		n.finishChange()
		return
	}
	n.countSilences()
	n.leadership.lonelyBeats++
	if n.heardMajority(n.leadership.nextBeat.Add(-beat)) {
		n.leadership.lonelyBeats = 0
	}
	n.leadership.nextBeat = n.now().Add(beat)
	if !n.replaceable((n.writeTime() - slowMargin) / slowFactor) {
		n.leadership.slowBeats = 0
	} else if n.disk.writing {
		n.leadership.slowBeats++
	}
	switch {
	case n.leadership.lonelyBeats >= quorumBeats(n.grace()):
		// The library would take up to twice as long, and not tell followers that still hear it.
		n.Resign("it cannot hear a majority")
	case n.disk.full && n.replaceable(anySpeed):
		n.Resign("its disk is nearly full")
	case n.leadership.slowBeats >= slowBeats:
		n.Resign("its disk is far slower than the others'")
	case n.stranded():
		n.Resign("only the other replicas can hear its agents or another scheduler")
	default:
		n.tendUploads()
		n.finishChange()
		n.beginChange()
		n.raft.Tick()
	}
}

func (n *Node) heardMajority(since core.Time) bool {
	return n.quorumOf(true, func(p *peer) bool { return p.heard >= since })
}

// admitAck reports whether Raft may have a follower's answer to an append now.
func (n *Node) admitAck(m *raftpb.Message) bool {
	if m.GetReject() {
		if m.GetIndex() <= n.progress(m.GetFrom()).Match {
			n.forgetProgress(m.GetFrom())
		}
		return true
	}
	// Recovery relies on whatever is committed being on its leader's disk.
	if before(n.store.SavedLast(), &wire.LogPosition{Term: m.GetTerm(), Index: m.GetIndex()}) {
		n.leadership.earlyAcks = append(n.leadership.earlyAcks, m)
		return false
	}
	return true
}

// admitBeat reports whether Raft may have a follower's answer to a heartbeat.
// Until the library knows where a follower's log ends, it meets each answer with
// the same full append. One that wakes from a pause answers thousands at once,
// since every read sends a heartbeat, and reading the log for each would take seconds.
func (n *Node) admitBeat(p *peer) bool {
	if n.progress(p.id).State != tracker.StateProbe {
		return true
	}
	if n.now() < p.nextProbe {
		return false
	}
	p.nextProbe = n.now().Add(beat / 2)
	return true
}

func (n *Node) releaseAcks() {
	if n.leadership == nil {
		return
	}
	acks := n.leadership.earlyAcks
	n.leadership.earlyAcks = nil
	for _, m := range acks {
		if n.admitAck(m) {
			n.step(m)
		}
	}
}

func (n *Node) progress(id uint64) (found tracker.Progress) {
	n.raft.WithProgress(func(each uint64, _ raft.ProgressType, progress tracker.Progress) {
		if each == id {
			found = progress
		}
	})
	return found
}

func (n *Node) up(p *peer) bool { return n.now().Sub(p.heard) < silence }

// replaceable reports whether the other replicas include a majority that are up
// and recovered, with disks that write within the given time. A majority of the group must have room.
func (n *Node) replaceable(within time.Duration) bool {
	fit := func(p *peer) bool { return n.up(p) && !n.recovering(p) && p.writeTime < within }
	return n.quorumOf(false, fit) && n.quorumOf(!n.disk.full, func(p *peer) bool { return fit(p) && !p.full })
}

func (n *Node) recovering(p *peer) bool { return n.now().Sub(p.probed) < 5*probeInterval }

// OutOfSpace reports whether the leader should take on no new work, because its
// own disk is nearly full, or so many others are that it could soon lose them.
func (n *Node) OutOfSpace() bool {
	full := slices.ContainsFunc(n.peers, func(p *peer) bool { return p.full })
	return n.disk.full || full && !n.quorumOf(true, func(p *peer) bool { return n.up(p) && !p.full })
}

// Warnings describes the replicas that need an operator's eye, on the leader.
func (n *Node) Warnings(group string) (warnings []string) {
	warn := func(id uint64, problem string) {
		warnings = append(warnings, fmt.Sprintf("replica %d of %s %s", id, group, problem))
	}
	const full = "has a nearly full disk"
	if n.disk.full {
		warn(n.id, full)
	}
	for _, p := range n.peers {
		switch quiet := n.now().Sub(max(p.heard, n.leadership.began)); {
		case quiet >= silence:
			warn(p.id, fmt.Sprintf("is down or cut off: silent for %s", quiet.Truncate(time.Second)))
		case n.recovering(p):
			warn(p.id, "is recovering after a restart")
		case !n.store.Members().Has(p.id):
			warn(p.id, "has no vote until it has caught up")
		case p.writeTime >= hungWrite:
			warn(p.id, fmt.Sprintf("has a disk that hangs: a write has taken %s", p.writeTime.Truncate(time.Second)))
		}
		if p.full {
			warn(p.id, full)
		}
	}
	return warnings
}
