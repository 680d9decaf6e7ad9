package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/wire"
	"tutti/internal/replication/replica/store"
)

// The log says which replicas have a vote. The leader demotes one that no voter hears, so that the others need not
// wait for its report when they restart. It promotes any that has caught up, which is also how a group grows.
// The invariants, which model/members.pml checks:
//
//  1. Every change takes two entries. The first enters a joint configuration, and the second leaves it.
//  2. A change is appended only once the one before is committed. So a replica that holds the second
//     entry counts on no word of a demoted replica, and one that holds neither has too short a log to lead.
//  3. No demotion leaves fewer than two voters, so whatever is committed is on two disks.

// DemoteAfter is how long a replica must be silent to lose its vote. Until it has that back, it cannot stand in for another.
const DemoteAfter = 5 * time.Second

// Voting reports whether this replica has a vote, with no change under way.
func (n *Node) Voting() bool {
	members := n.store.LatestMembers()
	return members == n.store.Members() && !members.Changing() && members.Has(n.id)
}

// othersHeard lists the replicas that this one hears, but for one. One that has no leader campaigns more than once a second.
func (n *Node) othersHeard(but uint64) (ids []uint64) {
	for _, p := range n.peers {
		if p.id != but && n.now().Sub(p.heard) < time.Second {
			ids = append(ids, p.id)
		}
	}
	return ids
}

// countSilences is called at each beat. Beats are counted and not time, since the leader itself may have been paused.
func (n *Node) countSilences() {
	for _, p := range n.peers {
		// A replica that only the leader cannot reach may yet be needed to replace it.
		heardOf := slices.ContainsFunc(n.peers, func(other *peer) bool { return n.up(other) && slices.Contains(other.hears, p.id) })
		if p.silentBeats++; heardOf || p.heard >= n.leadership.nextBeat.Add(-beat) {
			p.silentBeats = 0
		}
		if !n.up(p) || n.recovering(p) || p.goal == 0 {
			p.goal = n.store.Last().GetIndex()
		}
	}
}

// mayChange reports whether a leader has applied every change that is in its log.
func (n *Node) mayChange() bool {
	return n.LeaderTerm() != 0 && n.store.Members() == n.store.LatestMembers()
}

// beginChange has a leader enter a joint configuration, if the voters should be others, and those could go on.
func (n *Node) beginChange() {
	members := n.store.Members()
	if !n.mayChange() || members.Changing() {
		return
	}
	next := &wire.Members{Voters: n.wantedVoters(members), Outgoing: members.Voters}
	if !slices.Equal(next.Voters, members.Voters) && len(next.Voters) > 1 && next.Quorum(n.answering) {
		n.proposeMembers(next)
	}
}

// finishChange has a leader leave a joint configuration.
func (n *Node) finishChange() {
	if members := n.store.Members(); members.Changing() && n.mayChange() {
		n.proposeMembers(&wire.Members{Voters: members.Voters})
	}
}

func (n *Node) answering(id uint64) bool {
	p := n.peer(id)
	return id == n.id || p != nil && n.now().Sub(p.heard) < suspectAfter && !n.recovering(p)
}

func (n *Node) wantedVoters(members *wire.Members) []uint64 {
	voters := slices.DeleteFunc(slices.Clone(members.Voters), func(id uint64) bool {
		p := n.peer(id)
		return p != nil && p.silentBeats >= int(DemoteAfter/beat)
	})
	for _, p := range n.peers {
		if !members.Has(p.id) && n.answering(p.id) && p.goal != 0 && n.progress(p.id).Match >= p.goal && n.acquainted(append(voters, p.id)) {
			voters = append(voters, p.id)
		}
	}
	slices.Sort(voters)
	return voters
}

// acquainted reports whether some replicas are all in each other's site files, as voters must be.
func (n *Node) acquainted(ids []uint64) bool {
	return !slices.ContainsFunc(ids, func(id uint64) bool {
		p := n.peer(id)
		return id != n.id && (p == nil || p.listed < slices.Max(ids))
	})
}

func (n *Node) proposeMembers(members *wire.Members) {
	data, err := proto.MarshalOptions{}.MarshalAppend([]byte{changeOfMembers}, members)
	n.store.Fail(err)
	n.propose(data)
	n.drain()
}

// membersIn returns the change that an entry makes, or nil.
func (n *Node) membersIn(entry *raftpb.Entry) *wire.Members {
	if !changesMembers(entry) {
		return nil
	}
	members := &wire.Members{}
	n.store.Fail(proto.Unmarshal(entry.Data[1:], members))
	members.Since = store.PositionOf(entry)
	return members
}

// applyMembers tells the library of the change that the store has just applied.
func (n *Node) applyMembers() {
	members := n.store.Members()
	if !members.Changing() {
		n.raft.ApplyConfChange(&raftpb.ConfChangeV2{})
		n.config.Log.Info("the replicas that have a vote have changed", "voters", members.Voters)
		return
	}
	var changes []*raftpb.ConfChangeSingle
	for _, id := range members.Outgoing {
		changes = append(changes, confChange(raftpb.ConfChangeAddLearnerNode, id))
	}
	for _, id := range members.Voters {
		changes = append(changes, confChange(raftpb.ConfChangeAddNode, id))
	}
	n.enterJoint(changes...)
}

func confChange(kind raftpb.ConfChangeType, id uint64) *raftpb.ConfChangeSingle {
	return &raftpb.ConfChangeSingle{Type: &kind, NodeId: &id}
}

func (n *Node) enterJoint(changes ...*raftpb.ConfChangeSingle) {
	n.raft.ApplyConfChange(&raftpb.ConfChangeV2{Transition: raftpb.ConfChangeTransitionJointExplicit.Enum(), Changes: changes})
}

// forgetProgress is for a follower that lacks what it once acknowledged. The library never lowers its record of that,
// except for a new member. So the follower is swapped, in memory only, with one that has acknowledged nothing, and back.
// That cannot be done in the middle of a real change, and then a new term has the same effect.
func (n *Node) forgetProgress(id uint64) {
	const standIn = 1 << 32
	members, add := n.store.Members(), raftpb.ConfChangeAddNode
	if members.Changing() {
		n.Resign("a follower has lost entries during a change of members")
		return
	}
	if !members.Has(id) {
		add = raftpb.ConfChangeAddLearnerNode
	}
	for _, swap := range [][2]uint64{{id, standIn}, {standIn, id}} {
		n.enterJoint(confChange(raftpb.ConfChangeRemoveNode, swap[0]), confChange(add, swap[1]))
		n.raft.ApplyConfChange(&raftpb.ConfChangeV2{})
	}
}
