package consensus

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tutti/internal/contract/wire"
)

// reportOfThree plays all but replica 5.
func (s *script) reportOfThree(term, saved, index uint64) {
	for _, from := range []int{2, 3, 4} {
		report := &wire.RecoveryReport{Nonce: s.recovery.nonce, Term: term, SavedTerm: saved, Last: &wire.LogPosition{Term: 1, Index: index}}
		s.Deliver(from, &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Report{Report: report}})
	}
	s.sync()
}

// withoutTheFifth returns a replica that has long had reports of term 5.
func withoutTheFifth(t *testing.T) *script {
	s := newScriptOf(t, 5)
	s.now = s.now.Add(absentWait)
	s.reportOfThree(5, 5, 1)
	return s
}

func TestAReplicaJoinsWithoutAnotherOnlyOnceThreeHaveSavedAFreshTerm(t *testing.T) {
	s := withoutTheFifth(t)
	s.reportOfThree(6, 6, 1)
	if s.reportOfThree(7, 6, 1); s.raft != nil {
		t.Fatal("it has joined, though the absent one may yet win term 6")
	}
	s.disk.cost = time.Second
	if s.reportOfThree(7, 7, 9); s.raft == nil || s.least().Index != 9 {
		t.Errorf("its vote is for a log that reaches %v", s.least())
	}
}

func TestInAGroupOfFiveAPreVoteIsGrantedOnlyOnceTheTermBeforeItIsSaved(t *testing.T) {
	s := withoutTheFifth(t)
	s.reportOfThree(7, 7, 1)
	if s.say(5, raftpb.MsgPreVote, 20, &raftpb.Message{LogTerm: new(uint64(1)), Index: new(uint64(1))}); s.said(raftpb.MsgPreVoteResp) {
		t.Error("it was granted before the sync")
	}
	if s.sync(); !s.said(raftpb.MsgPreVoteResp) || s.store.SavedTerm() != 19 {
		t.Errorf("it has saved term %d, and sent %v", s.store.SavedTerm(), s.sent)
	}
}

func TestInAGroupOfFiveAPreVoteCountsForOneTerm(t *testing.T) {
	s := withoutTheFifth(t)
	s.reportOfThree(7, 7, 1)
	for range 2 {
		s.now = s.now.Add(5 * time.Second)
		s.sync()
		s.say(2, raftpb.MsgPreVoteResp, 8, &raftpb.Message{})
		s.say(3, raftpb.MsgPreVoteResp, 8, &raftpb.Message{})
		if s.sync(); s.store.SavedTerm() != 8 {
			t.Fatalf("pre-votes for term 8 took it to %d", s.store.SavedTerm())
		}
	}
}
