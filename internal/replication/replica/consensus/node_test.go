package consensus

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
	"tutti/internal/replication/replica/store"
)

// A script plays the other replicas, and the disk, to replica 1. It reaches the
// orderings that random faults seldom do.
type script struct {
	core.World
	*Node
	now  core.Time
	sent []*raftpb.Message
	// writes wait for sync.
	writes []func()
}

func (s *script) Mono() core.Time  { return s.now }
func (s *script) Random() uint64   { return 7 }
func (s *script) Witnessing() bool { return false }

func (s *script) Background(work, done func()) { s.writes = append(s.writes, work, done) }

func (s *script) Send(_ core.Addr, envelope *wire.Envelope) {
	m := &raftpb.Message{}
	if encoded := envelope.GetReplica().GetRaft(); encoded != nil && proto.Unmarshal(encoded, m) == nil {
		s.sent = append(s.sent, m)
	}
}

func newScript(t *testing.T) *script { return newScriptOf(t, 3) }

func newScriptOf(t *testing.T, replicas int32) *script {
	fs, identity := vfs.NewMem(), &rows.ReplicaIdentity{Replica: 1, Replicas: replicas}
	if err := store.Init(fs, "data", identity); err != nil {
		t.Fatal(err)
	}
	data, err := store.Open(fs, "data", identity)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = data.Close() })
	s := &script{}
	s.Node = New(Config{
		Addr: core.Addr{Replica: 1}, Replicas: int(replicas), World: s, Store: data, Log: slog.New(slog.DiscardHandler), LogBytes: 1 << 20,
	})
	return s
}

func (s *script) sync() {
	for s.Advance(); len(s.writes) > 0; s.Advance() {
		writes := s.writes
		s.writes = nil
		for _, f := range writes {
			f()
		}
	}
}

func (s *script) report(nonce, term uint64) {
	for _, from := range []int{2, 3} {
		s.Deliver(from, &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Report{Report: &wire.RecoveryReport{Nonce: nonce, Term: term}}})
	}
	s.sync()
}

func (s *script) say(from uint64, kind raftpb.MessageType, term uint64, m *raftpb.Message) {
	m.From, m.To, m.Type, m.Term = &from, new(uint64(1)), &kind, &term
	encoded, _ := proto.Marshal(m)
	s.Deliver(int(from), &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Raft{Raft: encoded}})
	s.Advance()
}

// said reports whether replica 1 has sent such a message, other than a refusal.
func (s *script) said(kind raftpb.MessageType) bool {
	return slices.ContainsFunc(s.sent, func(m *raftpb.Message) bool { return m.GetType() == kind && !m.GetReject() })
}

func (s *script) votesIn(term uint64) bool {
	s.say(2, raftpb.MsgVote, term, &raftpb.Message{LogTerm: new(uint64(1)), Index: new(uint64(1))})
	s.sync()
	return s.said(raftpb.MsgVoteResp)
}

// campaign makes replica 1 a candidate in term 2, with its write not yet synced.
func (s *script) campaign() {
	s.report(s.recovery.nonce, 1)
	s.now = s.now.Add(time.Second)
	s.sync()
	s.say(2, raftpb.MsgPreVoteResp, 2, &raftpb.Message{})
}

func TestAVoteThatMayBeForgottenIsSpent(t *testing.T) {
	s := newScript(t)
	s.report(s.recovery.nonce, 5)
	if s.votesIn(4) || s.votesIn(5) || !s.votesIn(6) {
		t.Errorf("after reports of term 5, it sent %v", s.sent)
	}
}

func TestReportsToAnEarlierStartDoNotCount(t *testing.T) {
	s := newScript(t)
	s.report(s.recovery.nonce+1, 1)
	if s.votesIn(2) {
		t.Error("it voted")
	}
}

func TestACandidateSavesItsTermBeforeItAsks(t *testing.T) {
	s := newScript(t)
	if s.campaign(); s.said(raftpb.MsgVote) {
		t.Error("it asked for votes before the sync")
	}
	if s.sync(); !s.said(raftpb.MsgVote) {
		t.Error("it never asked for votes")
	}
}

func TestALeaderCommitsOnlyWhatItsOwnDiskHas(t *testing.T) {
	s := newScript(t)
	s.campaign()
	s.sync()
	s.say(2, raftpb.MsgVoteResp, 2, &raftpb.Message{})
	for _, from := range []uint64{2, 3} {
		s.say(from, raftpb.MsgAppResp, 2, &raftpb.Message{Index: new(uint64(2))})
	}
	if s.raft.BasicStatus().GetCommit() == 2 {
		t.Error("it committed before the sync")
	}
	if s.sync(); s.LeaderTerm() != 2 {
		t.Error("it never committed")
	}
}

func TestAHeartbeatCommitsNoEntryOfAnOlderTerm(t *testing.T) {
	s := newScript(t)
	s.report(s.recovery.nonce, 2)
	s.say(2, raftpb.MsgApp, 2, appending(1, 1, 0, 2, nil))
	s.say(3, raftpb.MsgHeartbeat, 3, &raftpb.Message{Commit: new(uint64(2))})
	if s.sync(); s.store.Last().Index != 2 || s.store.Applied() != 1 {
		t.Errorf("it has applied %d of %v", s.store.Applied(), s.store.Last())
	}
}

// appending returns a message with entries of one term, which follow a position.
func appending(afterTerm, after, commit, term uint64, data ...[]byte) *raftpb.Message {
	m := &raftpb.Message{LogTerm: &afterTerm, Index: &after, Commit: &commit}
	for i, d := range data {
		m.Entries = append(m.Entries, &raftpb.Entry{Term: &term, Index: new(after + 1 + uint64(i)), Data: d})
	}
	return m
}

func TestANewTermDiscardsAnUnfinishedBatch(t *testing.T) {
	fragment := func(flag byte, key string) []byte {
		encoded, _ := proto.Marshal(&rows.ReplicaBatch{Changes: []*wire.RowChange{{Key: []byte(key)}}})
		return append([]byte{flag}, encoded...)
	}
	s := newScript(t)
	s.report(s.recovery.nonce, 2)
	s.say(2, raftpb.MsgApp, 2, appending(1, 1, 3, 2, nil, fragment(moreFollows, "torn")))
	s.say(3, raftpb.MsgApp, 3, appending(2, 3, 6, 3, nil, fragment(moreFollows, "first"), fragment(lastFragment, "second")))
	s.sync()
	s.SaveRows()
	s.sync()
	for key, want := range map[core.Key]bool{"torn": false, "first": true, "second": true} {
		if s.store.Get(key, &wire.LogPosition{}) != want {
			t.Errorf("row %q exists: %t", key, !want)
		}
	}
}

func TestAFollowerThatWakesIsSentItsBacklogOnce(t *testing.T) {
	s := newScript(t)
	s.campaign()
	s.sync()
	s.say(2, raftpb.MsgVoteResp, 2, &raftpb.Message{})
	for beats := range 2 {
		s.sent = nil
		for range 1000 {
			s.say(3, raftpb.MsgHeartbeatResp, 2, &raftpb.Message{})
		}
		appends := slices.DeleteFunc(s.sent, func(m *raftpb.Message) bool { return m.GetType() != raftpb.MsgApp })
		if len(appends) != 1 {
			t.Errorf("after %d beats, 1,000 answers drew %d appends", beats, len(appends))
		}
		s.now = s.now.Add(beat)
	}
}

func TestADeposedLeadersBatchReachesNoSuccessor(t *testing.T) {
	s := newScript(t)
	s.campaign()
	s.sync()
	s.say(2, raftpb.MsgVoteResp, 2, &raftpb.Message{})
	s.sync()
	s.step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(3)), Term: new(uint64(3))})
	if s.Propose(&rows.ReplicaBatch{}); s.said(raftpb.MsgProp) || s.store.Err() == nil {
		t.Errorf("it sent %v, with the error %v", s.sent, s.store.Err())
	}
}
