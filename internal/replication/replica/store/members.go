package store

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"tutti/internal/contract/rows"
	"tutti/internal/contract/wire"
)

// The state lists the group's members as they were at the rows on disk, and then each change that the log has after that.
// So they are known without reading the log. An empty store has none.

// founders returns the members of a group that has had no change.
func founders(replicas int32) *wire.Members {
	first := &wire.Members{}
	for id := range uint64(replicas) {
		first.Voters = append(first.Voters, id+1)
	}
	return first
}

// changesUpTo counts the members of a state that date from an index or before.
func changesUpTo(state *rows.ReplicaState, index uint64) int {
	count := len(state.Members)
	for count > 0 && state.Members[count-1].Since.GetIndex() > index {
		count--
	}
	return count
}

func membersAt(state *rows.ReplicaState, index uint64) *wire.Members {
	if count := changesUpTo(state, index); count > 0 {
		return state.Members[count-1]
	}
	return nil
}

// Members returns those that are in effect, which are the last that were applied.
func (s *Store) Members() *wire.Members { return membersAt(s.state, s.Applied()) }

// CommittedMembers returns the last that are known to be committed.
func (s *Store) CommittedMembers() *wire.Members { return membersAt(s.state, s.committed()) }

// LatestMembers returns the last in the log.
func (s *Store) LatestMembers() *wire.Members { return membersAt(s.state, s.state.Last.GetIndex()) }

func (s *Store) committed() uint64 { return max(s.Applied(), s.state.Committed) }

// AppendMembers notes a change that is in the entries which were last appended.
func (s *Store) AppendMembers(members *wire.Members) {
	outdated := max(0, changesUpTo(s.state, s.SavedApplied())-1)
	s.state.Members = append(s.state.Members[outdated:], members)
}

// Commit notes how far the log is committed. That is saved if it settles a change of members, in the same write as
// any later change. So no replica acts on members that are more than one change behind its log, even after a crash.
func (s *Store) Commit(index uint64) {
	if since := membersAt(s.state, index).GetSince().GetIndex(); since > s.committed() {
		s.state.Committed, s.urgent = since, true
	}
}

// ConfState describes members to Raft. Every other replica of the site file is a learner.
func (s *Store) ConfState(members *wire.Members) *raftpb.ConfState {
	state := &raftpb.ConfState{Voters: members.GetVoters(), VotersOutgoing: members.GetOutgoing()}
	if members == nil {
		return state
	}
	for _, id := range members.Outgoing {
		if !slices.Contains(members.Voters, id) {
			state.LearnersNext = append(state.LearnersNext, id)
		}
	}
	for id := uint64(1); id <= uint64(s.replicas); id++ {
		if !members.Has(id) {
			state.Learners = append(state.Learners, id)
		}
	}
	return state
}
