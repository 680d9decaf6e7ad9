package consensus

import (
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
)

// spaceInterval is how often free space is measured.
const spaceInterval = 250 * time.Millisecond

// rowPatience is how long writes may pass applied rows over. Most rows of a short job come and go within it.
const rowPatience = 500 * time.Millisecond

// disk is the state of the write pipeline. One write is under way at a time, and
// whatever gathers meanwhile goes in the next.
type disk struct {
	writing bool
	began   core.Time
	// took is the last write's time on the disk, and cost adds the time that this
	// goroutine, if it was busy, needed to hear of it.
	took, cost time.Duration
	// waiting holds messages that may go once the changes before them are saved.
	waiting []*raftpb.Message
	full    bool
	checked core.Time
	// rowsDue is when the rows that have been passed over must be saved, or zero if there are none.
	rowsDue core.Time
}

// drain carries out whatever Raft has decided.
func (n *Node) drain() {
	for more := true; more && n.store.Err() == nil; more = n.raft.HasReady() {
		if n.raft.HasReady() {
			n.carryOut(n.raft.Ready())
		}
		n.write()
	}
}

func (n *Node) carryOut(ready raft.Ready) {
	n.noteRole()
	for _, m := range ready.Messages {
		switch m.GetType() {
		case raftpb.MsgStorageAppend:
			n.save(m)
		case raftpb.MsgStorageApply:
			for _, entry := range m.Entries {
				n.apply(entry)
			}
			n.release(m.Responses)
		case raftpb.MsgVote:
			// Recovery asks the candidate for the term of a forgotten vote, so the
			// candidate must not be able to forget it too.
			n.disk.waiting = append(n.disk.waiting, m)
		case raftpb.MsgSnap:
			n.startUpload(m)
		default:
			n.sendRaft(m)
		}
	}
	if count := len(ready.ReadStates); count > 0 && n.leadership != nil {
		if ticket := ready.ReadStates[count-1].RequestCtx; binary.BigEndian.Uint64(ticket) == n.leadership.term {
			n.leadership.confirmed = binary.BigEndian.Uint64(ticket[8:])
		}
	}
}

func (n *Node) save(m *raftpb.Message) {
	if m.GetTerm() != 0 {
		n.saveVote(m.GetTerm(), m.GetVote())
	}
	if !raft.IsEmptySnap(m.Snapshot) {
		at := m.Snapshot.Metadata
		n.store.Install(&wire.LogPosition{Term: at.GetTerm(), Index: at.GetIndex()}, n.membersOf(m.Snapshot))
		n.fragments = nil
	}
	n.store.Append(m.Entries)
	for _, entry := range m.Entries {
		if members := n.membersIn(entry); members != nil {
			n.store.AppendMembers(members)
		}
	}
	n.store.Commit(m.GetCommit())
	n.disk.waiting = append(n.disk.waiting, m.Responses...)
}

// SaveRows writes the applied rows now, where they would otherwise wait to share
// a later write.
func (n *Node) SaveRows() {
	n.store.Hurry()
	n.drain()
}

// write starts the next write, if one is needed and the disk is free.
func (n *Node) write() {
	if n.disk.writing {
		return
	}
	waiting := n.disk.waiting
	n.disk.waiting = nil
	if n.disk.rowsDue != 0 && n.now() >= n.disk.rowsDue {
		n.store.Hurry()
	}
	if !n.store.NeedsWrite() {
		n.release(waiting)
		return
	}
	n.compact()
	write := n.store.TakeWrite()
	n.disk.writing, n.disk.began = true, n.now()
	if !write.PassesRowsOver() {
		n.disk.rowsDue = 0
	} else if n.disk.rowsDue == 0 {
		n.disk.rowsDue = n.disk.began.Add(rowPatience)
	}
	var err error
	var ended core.Time
	n.world.Background(func() {
		err, ended = write.Commit(), n.now()
	}, func() {
		if err != nil {
			return
		}
		write.Finish()
		n.disk.writing, n.disk.took, n.disk.cost = false, ended.Sub(n.disk.began), n.now().Sub(n.disk.began)
		n.release(waiting)
		n.releaseAcks()
	})
}

// writeTime returns how long the last write took, or the current one if longer.
func (n *Node) writeTime() time.Duration {
	if n.disk.writing {
		return max(n.disk.took, n.now().Sub(n.disk.began))
	}
	return n.disk.took
}

// hungWrite is how long a write takes on a disk that counts as hung. A group still works with writes of a few seconds.
const hungWrite = 10 * time.Second

// DiskHangs reports whether the present write, or else the last, has taken that long.
func (n *Node) DiskHangs() bool { return n.writeTime() >= hungWrite }

// DiskIsSpare reports whether a write that nobody awaits may be made. A replica neither campaigns nor votes during one, so
// a slow disk makes them only under a leader, and is idle for most of the time.
func (n *Node) DiskIsSpare() bool {
	const restFactor = 4
	took := n.writeTime()
	return took < ballot || n.Leader() != 0 && n.now().Sub(n.disk.began) > restFactor*took
}

func (n *Node) release(messages []*raftpb.Message) {
	for _, m := range messages {
		if m.GetTo() == n.id {
			n.step(m)
			continue
		}
		n.sendRaft(m)
		if m.GetType() == raftpb.MsgVote || m.GetType() == raftpb.MsgVoteResp && !m.GetReject() {
			n.awaitResult()
		} else if m.GetType() == raftpb.MsgPreVoteResp && !m.GetReject() {
			n.giveWay()
		}
	}
}

// compact keeps the log near its limit. A leader lets it grow much further for
// a follower that is catching up, which could otherwise never finish.
func (n *Node) compact() {
	const patience = 16
	size, upTo := n.store.LogBytes(), n.store.Applied()
	if size <= n.config.LogBytes {
		return
	}
	if n.leadership != nil && size <= patience*n.config.LogBytes {
		for _, p := range n.peers {
			if p.upload != nil {
				upTo = min(upTo, p.upload.view.Index())
			} else if n.up(p) {
				upTo = min(upTo, n.progress(p.id).Match)
			}
		}
	}
	n.store.Compact(upTo)
}

func (n *Node) checkSpace() {
	if n.now().Sub(n.disk.checked) < spaceInterval {
		return
	}
	was := n.disk.full
	n.disk.full, n.disk.checked = n.store.Full(), n.now()
	if n.disk.full && !was {
		n.config.Log.Warn("this replica's disk is nearly full: free some space")
	}
}
