package consensus

import "go.etcd.io/raft/v3/raftpb"

// Committed entries are given up in only one way: an admin has a replica vote though it has lost its data. The term of
// that vote is the record of the loss, and every leader that descends from the vote has it:
//
//  1. The voter saves it with the vote.
//  2. A candidate saves the latest of its voters', with its first entry.
//  3. A follower saves its leader's in place of its own, with the first entry that it takes. So a vote that elected nobody leaves none.

// saveVote takes Raft's term and vote.
func (n *Node) saveVote(term, vote uint64) {
	if oldTerm, oldVote := n.store.Vote(); vote != 0 && (term != oldTerm || vote != oldVote) && n.voteMayLose() && !n.recovery.led() {
		n.config.Log.Warn("voting without the data that this replica has lost, as told: running jobs will be stopped, and all jobs held", "term", term)
		n.store.SetLoss(term)
	}
	n.store.SetVote(term, vote)
}

// hearLoss follows the step that a message has caused.
func (n *Node) hearLoss(m *raftpb.Message, loss uint64) {
	switch {
	case loss == n.store.Loss():
	case n.follows(m.GetFrom(), m.GetTerm()):
		n.store.SetLoss(loss)
	case m.GetType() == raftpb.MsgVoteResp && !m.GetReject() && n.LeaderTerm() == 0 && m.GetTerm() == n.raft.BasicStatus().GetTerm():
		n.store.SetLoss(max(loss, n.store.Loss()))
	}
}
