package consensus

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// In a group of five, a replica can recover while another is absent. That one may hold a vote or an
// acknowledgement which this one has forgotten, but can make no majority of it without one of the other three.
//
//  1. Nobody asks for votes in a term until a majority have saved the term before it. So all that this
//     replica has said was in a term at most one past the highest that the three report.
//  2. It has them save the term after that, and counts only the reports that they make since. None of them
//     will then add to a forgotten word, and whatever they had added is in their reports.

// absentWait is how long a replica waits for all the others first. Doing without one costs an election.
const absentWait = 5 * time.Second

// canSpareOne reports whether a majority is left without this replica and one more.
func (n *Node) canSpareOne() bool { return len(n.peers) > n.majority() }

// vouchedFrom reports whether a majority, without this replica, have reported sound data with some term saved.
func (n *Node) vouchedFrom(term uint64) bool {
	// Among fewer voters, the three need not be a majority of those that a candidate asks.
	agreed := n.agreedMembers()
	return n.canSpareOne() && len(agreed.GetVoters()) == n.config.Replicas && len(n.possibleVoters()) == n.config.Replicas &&
		agreed.Quorum(func(id uint64) bool {
			report := n.recovery.report(id)
			return report != nil && !report.Forgot && !report.Uncompared && report.SavedTerm >= term
		})
}

// chooseFreshTerm does so once, when a replica has been absent for long enough.
func (n *Node) chooseFreshTerm() {
	r := n.recovery
	if r.freshTerm != 0 || r.superseded || n.now().Sub(r.began) < absentWait || len(n.unreported()) == 0 || !n.vouchedFrom(1) {
		return
	}
	highest, _ := n.store.Vote()
	for _, report := range r.reports {
		highest = max(highest, report.GetTerm())
	}
	r.freshTerm = highest + 2
	n.config.Log.Warn("going on without a replica that does not answer, which takes an election", "missing", n.unreported())
}

// reachTerm has this replica take no more part in any earlier one.
func (n *Node) reachTerm(term uint64) {
	switch own, _ := n.store.Vote(); {
	case own >= term || n.Superseded():
	case n.raft == nil:
		n.store.SetVote(term, n.id)
	case n.raft.BasicStatus().GetTerm() < term:
		n.stepDownTo(term)
		n.loseLeader()
	}
}

// admitPreVote keeps the first rule, for a pre-vote or its answer. The library sends a grant only after the next sync.
func (n *Node) admitPreVote(m *raftpb.Message) bool {
	switch {
	case !n.canSpareOne():
	case m.GetType() == raftpb.MsgPreVote:
		n.reachTerm(m.GetTerm() - 1)
	case m.GetType() == raftpb.MsgPreVoteResp && !m.GetReject():
		return m.GetTerm() > n.raft.BasicStatus().GetTerm() // Otherwise it is for an earlier campaign.
	}
	return true
}
