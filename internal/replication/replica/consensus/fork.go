package consensus

import (
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tutti/internal/contract/wire"
)

// A group that goes on without most of its disks may give up entries that were committed. A replica that
// returns with those has a fork of the log. Raft takes committed entries to be everyone's, so that replica
// would acknowledge the leader's for its own, and could never replace them. So each acknowledgement names
// its entry's term. The leader counts none that differs, and has the replica start afresh.

func isAck(m *raftpb.Message) bool { return m.GetType() == raftpb.MsgAppResp && !m.GetReject() }

// refuseFork reports whether a message to the leader acknowledges an entry that is not the leader's.
func (n *Node) refuseFork(m *raftpb.Message, acked uint64) bool {
	if !isAck(m) || acked == 0 {
		return false
	}
	if own, err := n.store.Term(m.GetIndex()); own == acked || errors.Is(err, raft.ErrCompacted) {
		return false
	}
	n.send(m.GetFrom(), &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Forked{Forked: n.leadership.term}})
	return true
}

// dropFork makes this replica one that has lost its disk. If it is writing, it waits to be told again.
func (n *Node) dropFork(leader, term uint64) {
	if !n.follows(leader, term) || n.disk.writing {
		return
	}
	kept := n.store.KeepCopy(fmt.Sprintf("given-up-%d", n.world.Wall()))
	if n.store.Err() != nil {
		return
	}
	n.config.Log.Warn("the group has gone on without some of this replica's data: setting it aside, to be filled by the others", "folder", kept)
	n.raft, n.download, n.fragments, n.disk.waiting = nil, nil, nil, nil
	n.store.Forget(false)
	n.recovery = n.newRecovery()
	n.weighDescents()
}
