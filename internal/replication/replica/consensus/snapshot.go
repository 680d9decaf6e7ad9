package consensus

import (
	"bytes"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"tutti/internal/contract/core"
	"tutti/internal/contract/wire"
	"tutti/internal/replication/replica/store"
)

// Raft's snapshot message is only an offer. The follower keeps it from Raft
// while it fetches the rows, a few chunks at a time, and either end repeats itself
// after transferRetry. A chunk may merely be slow to cross. So a repeated fetch is answered with
// an empty one, and the rows are sent again only if that arrives first.
const (
	transferRetry = 500 * time.Millisecond
	// The wait grows with each try for one chunk, up to maxFetches. An offer that is out of date is then dropped.
	maxFetches = 6
	// chunksInFlight delay a heartbeat no more than Raft's own messages may.
	chunksInFlight = 4
)

// An upload is the leader's end of a snapshot.
type upload struct {
	view  *store.View
	offer *raftpb.Message
	// active is when the offer was last sent or a chunk asked for.
	active  core.Time
	reading bool
	flight  flight
}

// A flight is the chunks that have been sent since the follower last had to ask again.
type flight struct {
	// ends has the last key of each that has no receipt, and after that of the latest.
	ends  [][]byte
	after []byte
	last  bool
}

// A download is the follower's end.
type download struct {
	offer *raftpb.Message
	// after is the last key staged.
	after   []byte
	fetches int
	lost    bool
	due     core.Time
	// early has the latest chunks that came out of turn.
	early []*wire.SnapshotChunk
}

func (d *download) index() uint64 { return d.offer.Snapshot.GetMetadata().GetIndex() }

func (n *Node) startUpload(offer *raftpb.Message) {
	p := n.peer(offer.GetTo())
	if p == nil || n.leadership == nil || offer.GetTerm() != n.leadership.term {
		return
	}
	p.endUpload()
	p.upload = &upload{view: n.store.View(), offer: offer, active: n.now()}
	offer.Snapshot = p.upload.view.Snapshot()
	n.sendRaft(offer)
}

func (p *peer) endUpload() {
	if p.upload != nil {
		p.upload.view.Close()
		p.upload = nil
	}
}

func (n *Node) tendUploads() {
	for _, p := range n.peers {
		if p.upload == nil {
			continue
		}
		switch progress := n.progress(p.id); {
		case progress.State != tracker.StateSnapshot || progress.Match >= p.upload.view.Index():
			n.raft.ReportSnapshot(p.id, raft.SnapshotFinish)
			p.endUpload()
		case n.now().Sub(p.heard) > 5*silence:
			n.raft.ReportSnapshot(p.id, raft.SnapshotFailure)
			p.endUpload()
		case n.now().Sub(p.upload.active) >= transferRetry:
			p.upload.active = n.now()
			n.sendRaft(p.upload.offer)
		}
	}
}

// answerFetch takes a fetch that follows a chunk in flight for its receipt.
func (n *Node) answerFetch(p *peer, fetch *wire.SnapshotFetch) {
	u := p.upload
	if u == nil || fetch.Index != u.view.Index() {
		return
	}
	u.active = n.now()
	f := &u.flight
	switch i := slices.IndexFunc(f.ends, func(end []byte) bool { return bytes.Equal(end, fetch.After) }); {
	case fetch.Lost, len(f.ends) == 0 && !f.last:
		*f = flight{after: fetch.After}
	case i >= 0:
		f.ends = f.ends[i+1:]
	default:
		n.send(p.id, &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Chunk{Chunk: &wire.SnapshotChunk{Index: fetch.Index, After: fetch.After}}})
	}
	n.sendChunk(p, u)
}

func (n *Node) sendChunk(p *peer, u *upload) {
	if u.reading || u.flight.last || len(u.flight.ends) >= chunksInFlight {
		return
	}
	u.reading = true
	chunk := &wire.SnapshotChunk{Index: u.view.Index(), After: u.flight.after}
	// A small log limit makes small chunks too, which lets a simulation cut
	// transfers short.
	size := int(min(messageBytes, n.config.LogBytes))
	var err error
	n.world.Background(func() { chunk.Rows, chunk.Last, err = u.view.Read(chunk.After, size) }, func() {
		u.reading = false
		if err != nil || p.upload != u {
			return
		}
		if f := &u.flight; bytes.Equal(chunk.After, f.after) {
			if f.last = chunk.Last; !f.last {
				f.after = chunk.Rows[len(chunk.Rows)-1].Key
				f.ends = append(f.ends, f.after)
			}
			n.send(p.id, &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Chunk{Chunk: chunk}})
		}
		n.sendChunk(p, u)
	})
}

func (n *Node) membersOf(snapshot *raftpb.Snapshot) *wire.Members {
	members := &wire.Members{}
	n.store.Fail(proto.Unmarshal(snapshot.Data, members))
	return members
}

func (n *Node) takeOffer(offer *raftpb.Message) {
	offer.Snapshot.Metadata.ConfState = n.store.ConfState(n.membersOf(offer.Snapshot))
	d := &download{offer: offer, due: n.now()}
	switch old := n.download; {
	case !n.follows(offer.GetFrom(), offer.GetTerm()):
	case d.index() <= n.raft.BasicStatus().GetCommit():
		// Raft answers that it has all of this, and installs nothing.
		n.step(offer)
	case old == nil || old.offer.GetTerm() < offer.GetTerm() || old.index() < d.index():
		n.config.Log.Info("fetching a snapshot", "index", d.index(), "from", offer.GetFrom())
		n.store.Unstage()
		n.download = d
	}
}

// retryDownload asks for the next chunk if that is due, and returns when it next is.
func (n *Node) retryDownload() core.Time {
	d := n.download
	switch {
	case d == nil:
		return core.Never
	case n.now() < d.due:
		return d.due
	case n.store.Sated() && n.disk.writing:
		// The disk sets the pace.
		return core.Never
	case d.fetches == maxFetches && !n.stillWants(d):
		n.endDownload()
		return core.Never
	}
	d.fetches = min(d.fetches+1, maxFetches)
	d.due = n.now().Add(transferRetry * time.Duration(d.fetches))
	n.send(d.offer.GetFrom(), &wire.ReplicaMessage{Body: &wire.ReplicaMessage_Fetch{
		Fetch: &wire.SnapshotFetch{Index: d.index(), After: d.after, Lost: d.lost},
	}})
	d.lost = false
	return d.due
}

func (n *Node) stillWants(d *download) bool {
	status := n.raft.BasicStatus()
	return status.GetTerm() == d.offer.GetTerm() && status.GetCommit() < d.index()
}

func (n *Node) takeChunk(p *peer, chunk *wire.SnapshotChunk) {
	d := n.download
	if d == nil || p.id != d.offer.GetFrom() || chunk.Index != d.index() {
		return
	}
	isNext := func(c *wire.SnapshotChunk) bool { return bytes.Equal(c.After, d.after) }
	if !isNext(chunk) {
		if len(chunk.Rows) > 0 {
			d.early = append(slices.Delete(d.early, 0, len(d.early)/chunksInFlight), chunk)
		}
		return
	}
	if d.lost = len(chunk.Rows) == 0 && !chunk.Last; d.lost {
		d.fetches, d.due = 0, n.now()
		return
	}
	n.store.Stage(chunk.Rows)
	if !chunk.Last {
		d.after, d.fetches, d.due = chunk.Rows[len(chunk.Rows)-1].Key, 0, n.now()
		if i := slices.IndexFunc(d.early, isNext); i >= 0 {
			n.takeChunk(p, d.early[i])
		}
		return
	}
	// Raft installs the staged rows during the drain, if it still wants them.
	n.step(d.offer)
	n.drain()
	n.endDownload()
}

func (n *Node) endDownload() {
	n.store.Unstage()
	n.download = nil
}
