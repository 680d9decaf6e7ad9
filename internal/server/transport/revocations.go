package transport

import (
	"crypto/tls"
	"slices"

	"tutti/internal/contract/core"
	"tutti/internal/contract/pki"
	"tutti/internal/contract/wire"
)

// Revocations spread from peer to peer. A connection opens with all that each end
// knows, so a replica has heard them before it has recovered, even on an empty disk.

// identify returns who is at the other end, unless their credential is revoked.
func (t *Transport) identify(conn *tls.Conn) (pki.Identity, error) {
	state := conn.ConnectionState()
	id, err := pki.Peer(&state)
	if err == nil {
		err = t.Credential.Revoked.Check(id)
	}
	return id, err
}

// Spread acts on revocations that have just been merged into the credential's: it
// hangs up on their holders, and tells the other peers.
func (t *Transport) Spread(news []*wire.Revocation) {
	if len(news) == 0 {
		return
	}
	for _, l := range t.links {
		l.mu.Lock()
		if l.conn != nil {
			if _, err := t.identify(l.conn.Conn); err != nil {
				l.conn.end(err)
			} else {
				l.tell(news)
			}
		}
		l.mu.Unlock()
	}
	t.Learned()
}

// tell queues revocations, however long the queue is. The link is locked.
func (l *link) tell(revocations []*wire.Revocation) {
	if l.peer.Agent != 0 {
		// An agent meets only its own cluster's replicas.
		revocations = slices.DeleteFunc(slices.Clone(revocations), func(r *wire.Revocation) bool {
			return r.Replica == 0 || int(r.Group) != l.peer.Group
		})
	}
	if len(revocations) > 0 {
		l.enqueue(&wire.Envelope{Body: &wire.Envelope_Revocations{Revocations: &wire.Revocations{All: revocations}}})
	}
}

func (t *Transport) deliver(from core.Addr, envelope *wire.Envelope) error {
	if envelope.GetRevocations() == nil {
		t.Deliver(from, envelope)
		return nil
	}
	news, err := t.Credential.Revoked.Merge(envelope.GetRevocations().All)
	t.Spread(news)
	return err
}
