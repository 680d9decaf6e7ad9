// Package consensus runs one member of a Raft group that agrees on batches of
// changed rows. It adds to etcd's library what that leaves out: seeded election
// timers, snapshots of any size, and safety when a disk forgets.
package consensus

import (
	"io"
	"log"
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/replication/replica/store"
)

const (
	// beat is the time between a leader's heartbeats.
	beat = 100 * time.Millisecond
	// A group of one has nobody to send those to. It sleeps for up to loneRest, unless it has a write to watch.
	loneRest = time.Second
	// messageBytes is roughly the most that one message carries.
	messageBytes = 512 << 10
)

// Config describes one member.
type Config struct {
	Addr     core.Addr
	Replicas int
	World    core.World
	Store    *store.Store
	Log      *slog.Logger
	// TrustDisk waives the parts of recovery that need every other replica.
	TrustDisk bool
	// LogBytes is how much log is kept for followers that fall behind.
	LogBytes uint64
	// Least, if set, is what the data must have reached, or it is from before a restore.
	Least   *wire.Descent
	Counter Counter
}

// A Node is called from one goroutine, and Advance follows each batch of calls.
type Node struct {
	config Config
	world  core.World
	store  *store.Store
	id     uint64
	// peers holds the other replicas, in order.
	peers []*peer

	// raft is nil until recovery has found the group's term.
	raft *raft.RawNode
	// recovery is nil once this replica's log is as good as the others' were.
	recovery *recovery
	// digests are those of the data that it started with, if that was uncompared.
	digests  []uint64
	election election
	early    canvass
	// delays has how late a leader's messages of any kind have been.
	lapses, delays lapses
	disk           disk
	// download is the snapshot that is arriving, if any.
	download *download
	// leadership is nil unless this replica leads.
	leadership *leadership
	// fragments is the start of a batch whose last entry is not yet applied.
	fragments fragments
	// calls is indexed by group.
	calls []call
}

// A peer is what a node knows of another replica.
type peer struct {
	id uint64
	// heard is when its last message came, and probed its last recovery probe.
	heard, probed core.Time
	// regular is set if its next message is due within a beat of its last.
	regular   bool
	full      bool
	writeTime time.Duration
	callers   []uint32
	// listed and hears are as in its last message.
	listed uint64
	hears  []uint64
	// A leader counts its silentBeats, and takes it to have caught up once it has the entry at goal.
	silentBeats int
	goal        uint64
	// pulseDue is when a leader that has called itself brisk owes it a message.
	pulseDue core.Time
	// nextProbe is when its answer to a heartbeat may next draw an append.
	nextProbe core.Time
	// upload is the snapshot that it is being sent, if any.
	upload *upload
}

// New returns a node that starts by recovering.
func New(config Config) *Node {
	n := &Node{config: config, world: config.World, store: config.Store, id: uint64(config.Addr.Replica)}
	longAgo := n.now().Add(-silence)
	for i := range config.Replicas {
		if id := uint64(i + 1); id != n.id {
			n.peers = append(n.peers, &peer{id: id, heard: longAgo, probed: longAgo, pulseDue: core.Never})
		}
	}
	n.disk.checked = longAgo
	if n.store.Uncompared() {
		n.digests = digests(n.store)
	}
	n.recovery = n.newRecovery()
	n.weighDescents()
	return n
}

func (n *Node) startRaft() {
	var err error
	n.raft, err = raft.NewRawNode(&raft.Config{
		ID:                 n.id,
		Storage:            n.store,
		Applied:            n.store.Applied(),
		HeartbeatTick:      1,
		ElectionTick:       quorumBeats(suspectAfter),
		CheckQuorum:        true,
		PreVote:            true,
		AsyncStorageWrites: true,
		MaxSizePerMsg:      messageBytes,
		MaxInflightMsgs:    4096,
		MaxInflightBytes:   4 * messageBytes, // a follower that catches up holds many times this, decoded
		// A batch holds only on top of the rows that its own leader had.
		DisableProposalForwarding: true,
		Logger:                    &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	n.store.Fail(err)
}

func (n *Node) now() core.Time { return n.world.Mono() }

// majority is that of the site file's replicas, whether or not they have a vote.
func (n *Node) majority() int { return n.config.Replicas/2 + 1 }

// quorumOf reports whether the others that pass a test can decide, with this replica or without.
func (n *Node) quorumOf(withSelf bool, test func(*peer) bool) bool {
	return n.store.Members().Quorum(func(id uint64) bool {
		p := n.peer(id)
		return id == n.id && withSelf || p != nil && test(p)
	})
}

func (n *Node) peer(id uint64) *peer {
	for _, p := range n.peers {
		if p.id == id {
			return p
		}
	}
	return nil
}

// Leader returns the replica that is thought to lead, or 0.
func (n *Node) Leader() int {
	if n.raft == nil {
		return 0
	}
	return int(n.raft.BasicStatus().Lead)
}

// Deliver takes a message from another replica of the group.
func (n *Node) Deliver(from int, msg *wire.ReplicaMessage) {
	p := n.peer(uint64(from))
	if p == nil {
		return
	}
	if msg.GetAlive() {
		n.hearPulse(p.id)
		return
	}
	if quiet := n.now().Sub(p.heard); p.regular && msg.GetRaft() != nil && quiet < silence {
		n.lapses.note(n.now(), quiet)
	}
	p.regular, p.heard, p.full, p.writeTime = false, n.now(), msg.Full, time.Duration(msg.WriteTime)
	p.callers, p.listed, p.hears = msg.Callers, msg.Listed, msg.Hears
	switch body := msg.Body.(type) {
	case *wire.ReplicaMessage_Probe:
		n.answerProbe(p, body.Probe)
	case *wire.ReplicaMessage_Report:
		n.takeReport(p, body.Report)
	case *wire.ReplicaMessage_Fetch:
		n.answerFetch(p, body.Fetch)
	case *wire.ReplicaMessage_Chunk:
		n.takeChunk(p, body.Chunk)
	case *wire.ReplicaMessage_Resigned:
		if n.follows(p.id, body.Resigned) {
			n.loseLeader()
		}
	case *wire.ReplicaMessage_Forked:
		n.dropFork(p.id, body.Forked)
	case *wire.ReplicaMessage_Raft:
		m := &raftpb.Message{}
		if n.raft != nil && proto.Unmarshal(body.Raft, m) == nil && m.GetFrom() == p.id {
			n.receive(m, msg)
		}
	}
}

// receive gives Raft a message, unless a disk that forgot could make it unsafe.
func (n *Node) receive(m *raftpb.Message, wrapper *wire.ReplicaMessage) {
	if !n.admitPreVote(m) {
		return
	}
	switch m.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if n.abstains() || n.outranks(m) {
			return
		}
		if m.GetType() == raftpb.MsgPreVote && n.election.patience > 1 {
			n.early = canvass{m, n.now()}
		}
		n.second()
		n.overtake(m)
	case raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		if !m.GetReject() && before(n.store.Last(), wrapper.Least) {
			return
		}
	case raftpb.MsgHeartbeat:
		// The leader vouches for entries that this replica once acknowledged. Only
		// an entry of the leader's own term proves that they are still here.
		if term, _ := n.store.Term(m.GetCommit()); term != m.GetTerm() {
			m.Commit = nil
		}
	case raftpb.MsgAppResp:
		if n.leadership != nil && m.GetTerm() == n.leadership.term && (n.refuseFork(m, wrapper.Acked) || !n.admitAck(m)) {
			return
		}
	case raftpb.MsgHeartbeatResp:
		if n.leadership != nil && !n.admitBeat(n.peer(m.GetFrom())) {
			return
		}
	case raftpb.MsgSnap:
		n.takeOffer(m)
		n.hearLoss(m, wrapper.Loss)
		return
	}
	n.step(m)
	n.hearLoss(m, wrapper.Loss)
	kind := m.GetType()
	leads := (kind == raftpb.MsgHeartbeat || kind == raftpb.MsgApp) && n.follows(m.GetFrom(), m.GetTerm())
	if leads {
		n.hearLeader(m.GetFrom(), time.Duration(wrapper.Stall), wrapper.Brisk)
	}
	n.peer(m.GetFrom()).regular = leads && wrapper.Stall == 0 || n.leadership != nil
}

// step ignores Raft's errors, which say only that it dropped the message.
func (n *Node) step(m *raftpb.Message) { _ = n.raft.Step(m) }

// stepDownTo makes this replica a follower. The library does that only for a later term.
func (n *Node) stepDownTo(term uint64) {
	n.step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &n.id, Term: &term})
}

func (n *Node) follows(leader, term uint64) bool {
	if n.raft == nil {
		return false
	}
	status := n.raft.BasicStatus()
	return status.Lead == leader && status.GetTerm() == term
}

// send is silent once the disk has failed, because msg may hold a bad read.
func (n *Node) send(to uint64, msg *wire.ReplicaMessage) {
	p := n.peer(to)
	if p == nil || n.store.Err() != nil {
		return
	}
	msg.Full, msg.WriteTime, msg.Listed = n.disk.full, int64(n.writeTime()), uint64(n.config.Replicas)
	msg.Filled = to == 1 && !n.store.Empty()
	if n.leadership != nil {
		msg.Stall, msg.Brisk = int64(n.leadership.stall), n.leadership.stall == 0 && n.now() < n.leadership.tempo.briskUntil
	} else {
		msg.Callers, msg.Hears = n.callers(), n.othersHeard(to)
	}
	if msg.Brisk {
		p.pulseDue = n.now().Add(Pulse)
	} else if msg.GetRaft() != nil {
		p.pulseDue = core.Never
	}
	n.world.Send(n.addr(to), &wire.Envelope{Body: &wire.Envelope_Replica{Replica: msg}})
}

func (n *Node) addr(id uint64) core.Addr {
	return core.Addr{Peer: n.config.Addr.Peer, Replica: int(id)}
}

func (n *Node) sendRaft(m *raftpb.Message) {
	encoded, err := proto.Marshal(m)
	n.store.Fail(err)
	msg := &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Raft{Raft: encoded}, Loss: n.store.Loss()}
	if kind := m.GetType(); kind == raftpb.MsgVoteResp || kind == raftpb.MsgPreVoteResp {
		msg.Least = n.least()
	} else if isAck(m) {
		msg.Acked, _ = n.store.Term(m.GetIndex())
	}
	n.send(m.GetTo(), msg)
}

// Advance does the work that is due, and returns when there is next any. A
// failure is left in the store's Err.
func (n *Node) Advance() core.Time {
	n.checkSpace()
	due := n.recover()
	if n.raft == nil {
		n.write()
		return due
	}
	n.drain()
	if n.leadership != nil {
		n.lead()
	} else {
		n.elect()
	}
	due = min(due, n.retryDownload())
	n.drain()
	switch {
	case n.leadership == nil:
		return min(due, n.election.due)
	case len(n.peers) == 0 && !n.disk.writing:
		return min(due, n.now().Add(loneRest))
	}
	return min(due, n.leadership.nextBeat, n.sendPulses())
}

// before reports whether a log that ends at a is older than one that ends at b.
func before(a, b *wire.LogPosition) bool {
	if a.GetTerm() != b.GetTerm() {
		return a.GetTerm() < b.GetTerm()
	}
	return a.GetIndex() < b.GetIndex()
}
