package transport

import (
	"crypto/tls"
	"io"
	"slices"
	"time"

	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
	"tutti/internal/contract/wire"
)

// Revocations spread from peer to peer. A connection opens with all that each end
// knows, so a replica has heard them before it has recovered, even on an empty disk.

// Spread acts on revocations that have just been merged into the credential's: it
// hangs up on their holders, and tells the other peers.
func (t *Transport) Spread(news []*wire.Revocation) {
	if len(news) == 0 {
		return
	}
	for _, r := range news {
		t.forgetKeys(r)
	}
	for _, l := range t.links {
		l.mu.Lock()
		if l.conn != nil {
			if err := t.Credential.Revoked.Check(l.conn.id); err != nil {
				l.conn.end(err)
			} else {
				t.tell(l, news)
			}
		}
		l.mu.Unlock()
	}
	t.Learned()
}

// dismiss tells a replica that was away when it was revoked, so that it stops.
func (t *Transport) dismiss(conn *tls.Conn, id pki.Identity, opening []byte) {
	own := slices.DeleteFunc(t.Credential.Revoked.All(), func(r *wire.Revocation) bool {
		return int(r.Group) != id.Addr.Group || int(r.Replica) != id.Addr.Replica
	})
	frame, err := appendFrame(opening, &wire.Envelope{Body: &wire.Envelope_Revocations{Revocations: &wire.Revocations{All: own}}})
	if err == nil && conn.SetDeadline(time.Now().Add(time.Second)) == nil {
		_, _ = conn.Write(frame)
		// To close with its own words unread would reset the connection, and might lose these.
		_, _ = io.Copy(io.Discard, conn)
	}
}

// forgetKeys drops those that were shared with a revoked process. A replica then derives
// others, and an agent asks for them.
func (t *Transport) forgetKeys(r *wire.Revocation) {
	l := t.links[core.Addr{Peer: core.Peer{Group: int(r.Group), Agent: int(r.Agent)}, Replica: int(r.Replica)}]
	if l == nil || r.User != "" {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.keys.Store(nil)
	l.wakeDialler()
}

// tell queues revocations, however long the queue is. The link is locked.
func (t *Transport) tell(l *link, revocations []*wire.Revocation) {
	if len(revocations) > 0 && !t.keepsAll(l.peer) {
		// Such an agent meets only its own cluster's replicas, and the agents of its block.
		block := t.cluster.BlockOf(l.peer.Agent)
		revocations = slices.DeleteFunc(slices.Clone(revocations), func(r *wire.Revocation) bool {
			met := r.Replica != 0 || block.Has(int(r.Agent))
			return int(r.Group) != l.peer.Group || !met
		})
	}
	if len(revocations) > 0 {
		l.enqueue(&wire.Envelope{Body: &wire.Envelope_Revocations{Revocations: &wire.Revocations{All: revocations}}})
	}
}

// keepsAll reports whether a peer is told of every revocation. Agents that stay connected to the replicas
// are, so that they bring back any that a restore has lost.
func (t *Transport) keepsAll(peer core.Addr) bool {
	return peer.Agent == 0 || !t.cluster.Relayed() || t.cluster.BlockOf(peer.Agent).IsRelay(peer.Agent)
}
