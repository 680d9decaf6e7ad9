package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/rows"
	"tutti/internal/replication/replica/store"
)

// An entry is a piece of an encoded batch, after a byte that says whether more
// follows. The empty entry that opens each term discards an unfinished batch.
// Between batches there may be an entry of wire.Members, after a byte of its own.
const (
	lastFragment    = 0
	moreFollows     = 1
	changeOfMembers = 2
)

// Propose appends a batch to the log, and returns its last index. If the store's
// Applied reaches that index while LeaderTerm is unchanged, the batch is committed.
func (n *Node) Propose(batch *rows.ReplicaBatch) uint64 {
	encoded, err := proto.Marshal(batch)
	n.store.Fail(err)
	for more := err == nil; more; {
		size := min(len(encoded), messageBytes)
		data := append(append(make([]byte, 0, 1+size), lastFragment), encoded[:size]...)
		encoded = encoded[size:]
		more = len(encoded) > 0
		if more {
			data[0] = moreFollows
		}
		n.propose(data)
	}
	n.drain()
	return n.store.Last().GetIndex()
}

func (n *Node) propose(data []byte) {
	n.leadership.backlog += len(data)
	n.store.Fail(n.raft.Propose(data))
}

func changesMembers(entry *raftpb.Entry) bool {
	return len(entry.Data) > 0 && entry.Data[0] == changeOfMembers
}

// fragments is the start of a batch.
type fragments []byte

func endsBatch(entry *raftpb.Entry) bool { return len(entry.Data) == 0 || entry.Data[0] != moreFollows }

// add takes the next entry, and returns the batch if that ends it.
func (f *fragments) add(entry *raftpb.Entry) (*rows.ReplicaBatch, error) {
	var encoded []byte
	switch data := entry.Data; {
	case !endsBatch(entry):
		*f = append(*f, data[1:]...)
		return nil, nil
	case len(data) == 0 || changesMembers(entry):
	case *f == nil:
		encoded = data[1:]
	default:
		*f = append(*f, data[1:]...)
		encoded = *f
	}
	*f = nil
	batch := &rows.ReplicaBatch{}
	if err := proto.Unmarshal(encoded, batch); err != nil {
		return nil, fmt.Errorf("log entry %d: %w", entry.GetIndex(), err)
	}
	return batch, nil
}

func (n *Node) apply(entry *raftpb.Entry) {
	if n.store.Err() != nil {
		return
	}
	if n.leadership != nil && entry.GetTerm() == n.leadership.term {
		n.leadership.established = true
		n.leadership.backlog -= len(entry.Data)
	}
	batch, err := n.fragments.add(entry)
	if n.store.Fail(err); batch == nil {
		return
	}
	n.store.Apply(store.PositionOf(entry), batch.Changes)
	if changesMembers(entry) {
		n.applyMembers()
	}
	if n.world.Witnessing() {
		for _, w := range batch.Witnesses {
			n.world.Witness(w)
		}
	}
}
